# An order to lead went to a store that declined

**Found by** running `a_cluster_grows_to_twelve_stores_…` again and again on crowded cores, at load averages near 220. It failed once in its first 29 runs.

**How it showed.** Three stores were left, with all copies, and led 9, 4 and 11 shards. No leader changed for two minutes, and `changing` was still 1.

**Cause.** The planner and the groups had two rules for who may be handed a shard. A store that has shed tells the planner how many it has kept, and tells leaders that it is too slow for any.
Once it led fewer than it had kept, as after a move or an election, the planner ordered the difference back. The leader refused, and the order was given anew for as long as the store was starved.
A store with a bad file or a slow disk is refused likewise.

The failed run's logs had only their last lines, which do not show that store shedding. So that this was its cause is inferred: the simulator shows the same symptom in 8 seeds of 8.

**Fix.** A store that tells leaders that it is slow tells the planner that it takes no shard. No message changes.

**Cost.** None is known. A store whose engine was full in the last seconds is still ordered to lead, and the order waits for that to pass.

**Test.** `a_cluster_comes_to_rest_although_a_starved_store_leads_less_than_it_had_kept`.
