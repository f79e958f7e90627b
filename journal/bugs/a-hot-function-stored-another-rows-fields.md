# A hot function stored another row's fields

**Found by** a tester of compiled programs. A handler took CSV lines of 140 columns apart. After about 100 batches, confirmed documents held cells of the next row. With objects in those variables, runs ended with a trap.

**Cause.** A function's first steps filled its slots by ordinary assignments, which free the old value. That was skipped only because the translation began by believing that no slot held anything, and it could remember that of 128 slots. The guest allowed 1,024. From slot 128 on, a call freed whatever an earlier call of the same run had left on the stack.

**Fix.** A step of its own gives a slot its first value, and the translation begins by knowing nothing. The limits stand once, and the translation refuses what passes them. [The journal](../compiled-code-that-knows-nothing.md) has what else the review found.

**Tests.** `tests/programs/frames.rs`, of which three tests fail with the old code. With an assignment in place of that step, all six fail.
