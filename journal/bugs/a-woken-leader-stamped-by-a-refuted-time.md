# A leader that had woken went by a time that half of the clocks ruled out

**Found by** the simulator, as `EffectLost` in seed 55,016,642 at `6ca7cb99`.

**How it showed.** One of four stores missed a suspend of 5,834 ms, and its wall clock was set right at 14,854. At 17,500 it accepted an event and stamped it 11,666. That set a timer of 1,493 ms, which was cancelled at 18,623. The store rightly let the cancel count, after 1,123 ms. But `Date.now()` had been 5.8 s behind, so to the program the cancel seemed 5.5 s late.

**Cause.** After a jump a node waits 3 s for most clocks, and goes by the time on which they last agreed. Cut links let this one hear just one other clock. That and its own were half of all, so one of them was right, and both refuted the old time.

**Fix.** During the wait the guess is kept within what half of the clocks show. A node that has heard fewer still cannot tell a suspend from a jump of its own clock, so the checker had to [learn the true times](../open-cancels.md#the-checker) as well.

**Test.** `a_node_that_wakes_goes_by_half_of_the_clocks_…`. At that commit, the checker with true times accepts the same run. With the fix, the store's time is right by 15,105.
