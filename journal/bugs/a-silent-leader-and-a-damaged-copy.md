# A silent leader and a damaged copy

**Open.** In seed 81007000, a shard's leader went mute. Just after it stepped down, a second copy found itself damaged, and the third was behind. That one logged that only a damaged copy was new enough to catch up from,
and the shard took no post for the two minutes that the simulator waits. The run ended there, so its record was not checked.

Whether the damaged copy could safely have passed on its entries was not looked into.

The first test replayed the seed, and an unrelated change led that elsewhere. `known_issue_a_shard_waits_for_a_silent_leader_…` now plays the steps on three copies, with the same two minutes.
It also checks that the shard serves without the damage, and that nothing is lost once the leader is back.
