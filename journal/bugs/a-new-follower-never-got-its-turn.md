# A deploy that first followed slow values never got its turn

**Found by** a tester of [an earlier fix](a-new-trigger-heard-of-a-skipping-commit.md), which brought it.

**How it showed.** After one skipping commit, 150 values of 0.1 s each read a document that was written once a second. The first `onChange` on them got 503 for all 70 s that it was repeated, and so did over a third of the other writes.

**Cause.** The deploy waited for values that nothing followed yet. It lost its place in line every 8 s and held no handlers, so the values went stale again.

**Fix.** The deploy no longer waits. It commits, and the writes after it wait for values that are now followed, by the same turns as after a skipping commit.

**Not done.** With no wait at all, a write just after the deploy would fire with the skipping commit's change in it.

**Cost.** Writes wait once, for as long as the values take. Format 3 has one more kind of row.

**Test.** `writes_wait_for_a_newly_followed_value_that_is_behind_an_import`.
