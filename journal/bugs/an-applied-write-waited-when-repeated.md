# A write that had been applied waited when it was repeated

**Found by** a reading of the line in which commits that skip triggers alternate with other writers, and shown by a test.

**How it showed.** A client that had lost its answer repeated the write under its key. The repeat was held like a new write, in that line or during a turn, so it could get 503 again and held back those behind it. It was never applied twice.

**Cause.** A write was queued before its key was looked up.

**Fix.** A write that would have to wait is answered at once if its key has been used.

**Cost.** One more read for each keyed write that waits.

**Test.** `a_repeat_of_a_write_that_was_applied_waits_neither_in_line_nor_for_a_turn`.
