# A short key of NULs broke an index

**Found by** a tester of leads. One title of 300 NULs failed all readers of an index, although its program cut keys to fit.

**Cause.** U+0000 and U+0001 are escaped in a row's id, and the limit counted that form.

**Fix.** Each counts once. Rows are removed by parsing the stored entry again, so old entries must keep their meaning. New ones with any escape are therefore wrapped, from `finalize` on.

**Cost.** 14 bytes for each such entry. An index that is broken already mends when the document is written, or the code changes.

**Tests.** `a_nul_takes_one_byte_of_a_key`, `control_characters_count_once_except_in_entries_of_version_4`.
