# A leader that had to go found no successor among lagging copies

Two simulator runs hung. In one a leader's lane was stuck, and in the other its copy was damaged, which only a follower can repair. Neither handed over.

A follower said with one bit that it did not want to lead. Its earlier reasons were final or passed by themselves. Then [lagging](../health.md) became another, which on a weak machine lasts as long as the load.
With two such followers the leader had nobody, although a slow leader is far better than none.

The bit is now a scale: willing, slow, full, unable. A leader that cannot go on takes the least reluctant follower that is strictly better off than itself, so equals still pass nothing round.
Moves for balance, for lag or for a slow disk need a willing one, as before.

Tests: `a_damaged_leader_is_replaced_although_both_followers_lag` and `a_leader_that_is_stuck_or_stops_hands_over_to_a_lagging_follower_if_there_is_no_other`.
