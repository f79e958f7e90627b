# A pause between moves passed for their end

**Found by** running `a_cluster_grows_to_twelve_stores_…` at load averages near 300. Once in 15 runs, the newest store had two shards where the test demands three.

**Causes.** Four such clusters on four cores showed `changing` flicker between 0 and 1 for ten seconds. The planner's model showed two causes.

- Once one machine has stood out, a shard in use moves only to a machine that is less busy than the mean, until all have room again. Stores on one host read the same cores at different moments, so one soon stands out, and then noise decides. Without noise, a fourth store got nothing at all.
- The status took its copies from the latest reports, but `changing` from the last round of planning. Nor did it count a shard whose new leader could not yet tell who keeps up.

**Fix.** A store that has had under half of its share takes copies until it has its share, unless its own machine stands out, or a relief has taken a copy from it. A shard that the lightest team cannot take may still go to its own team, or to a store in none.
The controller plans once more before it says that nothing changes, and counts such shards.

**Cost.** A slow new store may get copies that a relief then takes away again, once for each controller. The status of a cluster at rest costs a round of planning.
Among stores that have over half of their share, a move may still begin later, when the machines' loads allow it.

**What failed.** Having the test wait for the spread was looser. Counting every held move would keep a cluster from settling after a relief.

It and `a_join_and_a_rolling_restart_…` also failed while [slow nodes declined shards for a minute](healthy-nodes-kept-giving-their-shards-away.md). Neither gets more cores or a later turn any more.

**Tests.** `new_stores_get_their_shares_although_…` and `the_status_shows_no_rest_before_the_last_move`. `a_new_store_that_is_too_slow_…` guards against endless moves.
