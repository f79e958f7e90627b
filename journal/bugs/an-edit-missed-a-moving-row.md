# An optimistic edit missed a row between two pages

**Found by** the developers, as a known issue.

**Cause.** Edits run on pages, and such a row is in none.

**Fix.** The list keeps the page as it was when the row left, and later edits run on that too.

**Tests.** "an edit shows in a row that has left its page, and is taken back there".
