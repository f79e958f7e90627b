# A rolling restart split a shard

**Found by** the rolling restart test, on a crowded machine. With a single client, the cluster ended with seven shards, and shards never merge.

**Cause.** The split came 3.8 s after the control group's leader had stopped. The logs do not name its reason, but only the relief of a busy machine splits small shards at a low rate.
A stopped store's shards rest for 10 s, but a new planner does not know of that stop. It also takes a machine's first reading as its mean, just when each is busy opening spaces.

**Fix.** Relief splits a shard only once the planner has measured its machine for 10 s. Moves can be undone, and do not wait. A least rate of requests was not chosen, since a few costly ones can fill a machine.
A machine that stays busy for another reason can still have a shard split.

**Test.** `a_machine_that_is_busy_just_after_the_controllers_restart_has_a_shard_split_only_if_that_lasts`.
