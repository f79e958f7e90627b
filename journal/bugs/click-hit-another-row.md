# A click acted on another row than the one that was pointed at

**Found by** a tester in Chromium. Retry ran the next failure, and the demo's Approve paid an expense that had just come.

**Cause.** Lists were redrawn under the pointer. Failures stood still only for 1.5 s after a click.

**Fix.** Rows keep their places while the pointer is on one. Error messages no longer move them either.

**What failed.** The demo waited for `mouseleave`, which Chromium may not send once the row under the pointer has been replaced. A tester of the clients saw a list stay old in one try of five. The demo now looks ten times a second while it is paused.

**Cost.** A retried failure stays in the list, with its buttons off, until the pointer leaves.

**Test.** "a click acts on the failure that was pointed at" in `console/test/console.test.ts`, and "the demo pays the expense that was pointed at" and "a paused list catches up…" in `demo.test.ts`. The first replaces a test that waited for the next failure to move under the pointer.
