# A follower ended during an upgrade

**Found by** a tester of the stores. A `backup --follow` that started during a rolling upgrade exited, whichever release it was of, so no points were taken until somebody noticed.

**Cause.** It demanded its own release of whichever node answered first.

**Fix.** It also takes a node of another release, if it supports the cluster's version. So the follower's calls are now part of a version, and may change only with the next. The manual has it upgraded first.

**What stays.** The command of 0.4.0 still exits. A single backup needs a node of its own release, and says so.

**Test.** `a_follower_takes_points_from_a_node_of_the_release_before`. It was also run across a real upgrade from 0.4.0.
