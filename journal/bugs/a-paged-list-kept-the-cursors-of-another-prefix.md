# A paged list kept the cursors of another prefix

**Partly open.** **Found by** a tester of the clients' fixes. A query took its index and prefix from a document. When that changed, a list of 20 showed no row until `loadMore`, or loaded all 3,000.

**Cause.** The stretches kept their cursors, and all new rows lay beyond them, or before them.

**Fix.** A list that has run empty while more rows follow begins again with one page.

**What stays.** Rows that come before the cursors look just like a large insertion, and a list promises that new rows push none out. Only the search for the old rows tells the two apart, and the stretches have split by the time that it answers. Holding splits back for that search was not built.

**Tests.** "a list whose loaded rows are all gone…", `known_issue_rows_that_replace_all_loaded_ones_…`.
