# A silent leader and a damaged copy

**Found by** the simulator. In seed 81007000, a shard's leader went mute. Just after it stepped down, a second copy found itself damaged, and the third was behind. That one logged that only a damaged copy was new enough to catch up from,
and the shard took no post for the two minutes that the simulator waits.

**Cause.** Only a leader kept its log for a copy that lags. The damaged follower had cut those entries, and could not read its rows for a snapshot.

**Fix.** While a voter lags, the leader tells the other voters where the log must begin, and they keep as much as it does: eight flushes, of up to 256 MiB each. A voter that has heard no leader keeps it too. The message is `Oldest`, which 0.4.0 takes for an empty append.

**Cost.** Beside a voter that is slow, or silent for its first 8 s, all stores keep more log. Each heartbeat then has one more message and its answer.

**What is left.** A third copy that is beyond even that log needs a snapshot, and only the silent store can give one. The shard then waits for it.

That copy could vote without rows, and the two would serve all that can be read. But they would then demote the silent store, cut the log past it and replace it, although it has the last readable copy of the damaged rows. That turns a wait into a loss, so it was not built.

**Tests.** `a_damaged_follower_has_the_log_that_its_silent_leader_kept_for_a_third_voter`. `known_issue_a_shard_waits_for_a_silent_leader_…` shows the rest, and that nothing is lost once the leader is back.
