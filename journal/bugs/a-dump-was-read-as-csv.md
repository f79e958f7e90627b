# A database's dump was read as CSV

**Found by** a tester of plain use. In a file with tabs, two cells of a lone `"` swallowed the row between them, a title lost its quotes, and `\n` stayed escaped.

**Cause.** Such dumps quote nothing and escape with backslashes. Spreadsheets do the opposite, with the same delimiter.

**Fix.** The import stops if the file has a cell `\N` and also quotes or escapes, or if quotes would join lines that are each a whole row.

**Cost.** A real CSV file that looks so must be saved with commas.

**Left.** A dump without those signs has the very bytes of a spreadsheet's file, and is read as one.

**Test.** Three cases of `a_file_that_is_wrong_or_ambiguous_names_the_line_and_writes_nothing`.
