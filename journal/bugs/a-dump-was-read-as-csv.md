# A database's dump was read as CSV

**Found by** a tester of plain use. In a file with tabs, two cells of a lone `"` swallowed the row between them, a title lost its quotes, and `\n` stayed escaped.

**Cause.** Such dumps quote nothing and escape with backslashes. Spreadsheets do the opposite, with the same delimiter.

**What failed.** The first fix looked for signs of a dump, such as `\N`. One without them has the very bytes of a spreadsheet's file, and kept its escapes. A review found that, and that `\N` in a column of text was stored as a string.

**Fix.** The import stops at any cell that the two dialects mean differently, unless the file proves that it is CSV: by a backslash that no dump writes, a quoted header, doubled quotes, or quotes that hold a row together. `--dialect` settles it, and a dump is then read as one.

A tester of that fix found two more. `\012` became NUL and "12", which is right for MySQL, but PostgreSQL reads it as a line end; it is now refused. The header kept its escapes, and now loses them as any cell does. The same tester noted that one unknown escape makes a file without `\N` count as CSV. That stays: neither database writes such an escape, and `C:\Users` in a spreadsheet is common.

**Cost.** One option. A spreadsheet's file with tabs needs it if its only quotes are like `"Smith, Ann"`. MySQL's escape of a real tab or line end is refused.

**Tests.** `a_file_with_tabs_is_read_in_the_dialect_…`, and twelve cases of `a_file_that_is_wrong_or_ambiguous_names_the_line_and_writes_nothing`.
