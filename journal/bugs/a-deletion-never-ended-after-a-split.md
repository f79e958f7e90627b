# A deletion never ended after a split

**Found by** a tester of what leaves a space.

**How it showed.** Stores joined while limited requests were under way. Later, with nothing pending, up to eight spaces stayed `deleting` until their leader changed.

**Cause.** The late end of an attempt from before the split moved a row that waited for its limit. The limit went by seq, so the new row overwrote the old, whose key stayed among those that a deletion waited for.

**Fix.** [One map](../a-requests-state.md), and every queue, goes by the row's key. A deletion waits only for flights.

**Test.** `the_late_end_of_an_attempt_from_before_a_split_holds_up_no_deletion`.
