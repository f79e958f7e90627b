# A deploy refused a binary import

Found by a tester of [the fix for garbled imports](a-deploy-garbled-an-imported-file.md). A picture that was imported `with { type: "bytes" }` was refused as not UTF-8.

**Cause.** Every file that esbuild names was checked as text.

**Fix.** Those that it reads as bytes are not checked. A file that is also imported as text still is.

**Test.** `cli/tests/api/commands.rs`: `a_file_that_is_imported_as_bytes_…`.
