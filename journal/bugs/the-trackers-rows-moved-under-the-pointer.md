# The tracker's rows moved under the pointer

**Found by** comparing the new demo's tests with those of the old. No release had it.

**Cause.** The rewrite in React dropped the lists that held still. Another user's new issue, or the first half of a double click, put another row under the pointer.

**Fix.** `examples/demo/steady.ts`: while the mouse is on the list, rows change in place, those that have gone stay faded, and new ones come only at the end. A key or a finger holds nothing. Messages lie over the page, so they move no row.

**Test.** "a click hits the row that was pointed at, …".
