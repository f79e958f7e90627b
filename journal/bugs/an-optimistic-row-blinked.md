# An optimistic row blinked

**Found by** a tester of the clients. A row that was added at the top of a sorted list in pages vanished for a moment, mostly over HTTP.

**Cause.** The first page dropped the edit when it reached the commit, while the page that the row belongs to was still behind.

**Fix.** Such a row is treated as one that has left its page: it stays until it arrives, or a search has not found it. The row of a refused call still goes at once.

**Cost.** One more query. A row whose id was guessed wrongly stays until that has answered.

**Test.** "an optimistic row stays until the page that it was committed into has it" in `sdk/test/pages.test.ts`.
