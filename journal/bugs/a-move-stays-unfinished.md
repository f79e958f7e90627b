# A move stayed unfinished

**Found by** one of 2,000 new simulator seeds: `tidewell-lab sim --seed 160001192`, at 174e7848. Seeds 170006692 and 170012500 met it at 07727ad8. Later changes lead those seeds elsewhere.

**How it showed.** Two minutes after the last fault, a new store was still a caught-up learner of one shard, and so was not ready. The shard had three sound voters, and served.

**Cause.** Its leader was on a store that was being removed, so it had to hand over before the swap. The foreman named one successor, always the same. That store was starved for good and had shed its shards,
so the group refused to hand it one. The other voter was willing, and was never tried. The handovers before and after a move without swaps had the same mistake, also in 0.4.0.

**Fix.** A leader that is to leave names all copies that would do, and the group takes the least reluctant. That is a slow one if none is willing.

**Cost.** A starved store may lead a shard again, if the third copy is slow too. A move still waits while both are stopping, stalled or take no writes.

**Tests.** `a_store_is_removed_although_others_do_not_want_to_lead`, and `a_leader_that_is_to_leave_takes_a_slow_heir_…`.
