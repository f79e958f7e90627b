# A pause between moves passed for their end

**Found by** running `a_cluster_grows_to_twelve_stores_…` at load averages near 300. Once in 15 runs, the newest store had two shards where the test demands three.

**Cause.** The test judged the spread at the first moment with no move under way. The logs show moves up to that second. The planner holds a move back while its taker's machine is busier than the mean, and does not count it as under way. That this rule made the pause is inferred.

**Open.** Waiting for the spread passed every run, but a second reader found that looser, so it was undone. Counting such moves was not built: after a relief they are rightly held back for good, so the cluster would never settle.

It and `a_join_and_a_rolling_restart_…` also failed while [slow nodes declined shards for a minute](healthy-nodes-kept-giving-their-shards-away.md). The latter and the two tests of a small disk no longer get more cores or a later turn. This one still does, which is no fix.
