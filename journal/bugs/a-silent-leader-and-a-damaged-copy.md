# A silent leader and a damaged copy

**Open.** In seed 81007000, a shard's leader went mute. Just after it stepped down, a second copy found itself damaged, and the third was behind. That one logged that only a damaged copy was new enough to catch up from,
and the shard took no post for the two minutes that the simulator waits. The run ended there, so its record was not checked.

The damaged copy cannot pass on its entries, since it has cut them: only a leader keeps its log for a copy that lags. Keeping them on followers would only narrow the case.
A cure needs a snapshot that may have holes, or a copy that votes without a state. Both change messages, and neither was built.

The first test replayed the seed, and an unrelated change led that elsewhere. `known_issue_a_shard_waits_for_a_silent_leader_…` now plays the steps on three copies, with the same two minutes.
It also checks that the shard serves without the damage, and that nothing is lost once the leader is back.
