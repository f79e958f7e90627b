# A continuous backup that started in an outage gave up

**Seen.** A recorder restarted `backup --follow` at random, and once did so just after it had killed all nodes. The command exited with "nothing listens".
That is what a loss of power does to a service that starts before the nodes, and a supervisor soon stops restarting a command that fails at once.

**Cause.** It asked for the cluster's version before the loop that outlasts outages.

**Fix.** It asks within the loop, and only another version ends it. So a mistyped URL is now reported and tried again, like any outage.

**Tests.** `a_follower_that_starts_in_an_outage_…`, which fails without the fix, and `a_follower_does_not_wait_for_a_cluster_of_another_version`.
