# The console lost the keyboard's focus at each redraw

**Found by** a tester. In Documents, any change under the prefix took the focus from a long value, so a busy space could not be read by keyboard.

**Cause.** A panel replaces its content, and a browser takes the focus even from a row that is only moved. Programs, the graph and the links of Cluster did the same, and wide tables were scrolled back.

**Fix.** Every panel draws through `console/focus.ts`. It gives the focus to the like element in the row of the same name, keeps that value open, and keeps how far tables are scrolled. If the row is gone, no other gets the focus. Nor does a button, which might act on another failure.

**Tests.** `console/test/focus.test.ts`.
