# A row of sums became a document

**Found by** a tester of plain use. A spreadsheet's last row, labelled `Total`, was imported as a record.

**Cause.** Nothing in CSV tells such a row from a record.

**Fix.** The import stops at a last row whose id is one of five such English words. `--text` with the ids' column says that it is a record. Sums in the middle of a file, or under other labels, still become documents.

**Test.** Two cases of `a_file_that_is_wrong_or_ambiguous_names_the_line_and_writes_nothing`.
