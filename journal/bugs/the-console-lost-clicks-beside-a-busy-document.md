# The console lost clicks beside a busy document

**Found by** a tester of the clients. While another document was written 20 times a second, 2 of 20 clicks opened a folded value.

**Cause.** Each draw moves the rows into a new table, and a browser drops a click whose element left the page between press and release.

**Fix.** No draw happens while a button is down in the list.

**Cost.** The list stands still for that long.

**Test.** "a long value opens at a click…" in `console/test/console.test.ts`.
