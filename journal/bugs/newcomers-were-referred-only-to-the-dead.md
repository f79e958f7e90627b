# Newcomers were referred only to the dead

**Found by** a tester of large clusters. With three stores and 62 executors that had all stopped, new executors stayed at "has not joined a cluster yet".

**Cause.** Over 64 nodes, a seed referred every newcomer to a random node outside the control group, and never gave its own map. A node that did get a map then waited some seconds for each of up to six dead relays in turn.

**Fix.** A seed gives its map itself four times a second, and refers only the rest of a crowd. A node that passes over one silent relay pings all its other candidates at once, and reports to the controller until one of them answers.

Referring only to nodes that are known to run was the first idea. But a seed is usually in the control group, which is outside the tree, and so hears from nobody.

**Test.** `an_executor_joins_soon_although_…`.
