# A click acted on another row than the one that was pointed at

**Found by** a tester in Chromium. Retry ran the next failure, and the demo's Approve paid an expense that had just come.

**Cause.** Lists were redrawn under the pointer. Failures stood still only for 1.5 s after a click.

**Fix.** Rows keep their places while the pointer is on one. Error messages no longer move them either.

**Cost.** A retried failure stays in the list, with its buttons off, until the pointer leaves.

**Test.** "a click acts on the failure that was pointed at" in `console/test/console.test.ts`, and "the demo pays the expense that was pointed at" in `demo.test.ts`. The first replaces a test that waited for the next failure to move under the pointer.
