# A loss of power reset every feed

**Found by** a review of the promises, and by the simulator.

**Cause.** No disk can tell a loss of power from a rollback, so both begin an era. A cursor survives that if a row vouches for it. None did at the start of a split's upper half, or where the rows had been dropped.

**Fix.** From version 7, the upper half's first row names the last row before the split. And each log keeps its last 64 authors, each with its last row, which vouch for a position that has been dropped. Such a consumer gets only that shard's state again.
Of 100 simulated seeds, 88 had no restore with 0.6.0, and 8 of those had a reset of everything. Now 4 of 92 have.

**What stays.** Three of those four were at the start of an upper half whose log did not name that row. It can only if it goes on under the same leader. To write it down before the split (*reasoned*) needs a write after the lanes' last, and a split also goes ahead without those. The fourth was too far behind in a shard that had also split, so nothing vouched for the upper half. Without evidence the reset is needed, since the same rows and eras can follow a rollback that has lost whole spaces.

**Tests.** `a_consumer_misses_nothing_…_is_not_reset_by_splits_or_losses_of_power`, `a_consumer_that_is_too_far_behind_keeps_other_shards_…`, `a_consumer_is_reset_if_a_split_that_it_has_followed_is_rolled_back_…`, and `known_issue_a_loss_of_power_resets_a_consumer_…`.
