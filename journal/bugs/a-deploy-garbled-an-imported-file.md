# A deploy garbled an imported file

Found by a tester of the clients. An import that was saved as Windows-1252 was deployed with U+FFFD in its strings.

**Cause.** esbuild reads imports itself, and only the entry was checked.

**Fix.** The files that esbuild names, but for packages', must be UTF-8. That takes a second run of esbuild.

**What failed.** At first they got the entry's check, which takes UTF-16 with a mark, as esbuild does not. Names with `?raw` or `with { type: "text" }` were passed over. A later tester found both.

**Test.** `cli/tests/api/commands.rs`: `an_imported_file_that_is_not_utf_8_…`, `an_imported_text_is_checked_…`.
