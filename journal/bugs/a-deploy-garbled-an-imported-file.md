# A deploy garbled an imported file

Found by a tester of the clients. An import that was saved as Windows-1252 was deployed with U+FFFD in its strings.

**Cause.** esbuild reads imports itself, and only the entry was checked.

**Fix.** The files that esbuild names, but for packages', get the entry's check. That takes a second run of esbuild.

**Test.** `cli/tests/api/commands.rs`: `an_imported_file_that_is_not_utf_8_…`.
