# `cluster give-up` tripped over the shard that it had begun

**Found by** a developer who ran `a_former_tenants_copy_does_not_come_back_when_the_next_ones_are_lost` twelve times at once on six busy cores. Eight runs failed at `cluster give-up`, seven of them after it had given its order. Five of those said that a store did not answer, and two said both "run the command again" and "node-2 has a copy of shard 5: run `tidewell cluster recover`". No data was at risk.

**Cause.** The command repeats its survey until the shards have begun, and ended at the first refusal. Stores have two seconds to answer, which a busy one can miss. The new shard gains copies meanwhile. If a survey hears a follower but not the leader, it sees a copy that cannot go on, and that was reported before the silence which explains it. Answers of different moments can give the same picture. The runs kept no node logs, so this is from reading, and a unit test shows the first way.

**Fix.** Silent stores are named before any copy is. Once its order is accepted, the command outlasts `node_needed` refusals for the minute that it already waited, and then reports the last. A refused survey orders nothing.

**Cost.** A lasting refusal that comes only after the order is reported up to a minute later.

**The test** now runs the command again if a store did not answer, which the first survey may truthfully say, and for no other refusal. Its `cluster recover` also waits for a survey that every store has answered.

**Tests.** `giving_up_outlasts_surveys_that_miss_the_leader_of_the_new_shard`, `a_new_shard_whose_leader_is_silent_is_not_said_to_need_a_recovery`.
