# A test's slow client was closed

**Found by** CI on a crowded host. `a_client_that_leaves_more_results_than_a_node_holds_…` waited in vain for its results to pile up.

**Cause.** Its client read nothing meanwhile, and a node closes such a connection after 30 s. The test usually takes 3 s. With eight copies on one core, six lost that connection after 33 s, though at a later step than in CI.

**Fix.** The client takes one result every 5 s, and at most 20 of the 220. With ten copies on one core, 20 of 20 runs passed, in about 55 s each.
