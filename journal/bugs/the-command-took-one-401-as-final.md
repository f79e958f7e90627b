# The command took one node's 401 as final

**Suspected by** a tester of the clients, and confirmed by the test.

**Cause.** A node whose clock is wrong refuses good tokens. The SDK asks a second node for that reason, but the command did not.

**Fix.** If it knows other nodes, a 401 is final only once one of them agrees. If none answers, the error says so, and `watch` keeps trying.

**What failed.** The first fix passed over the first 401, not the first node. Another tester of the clients restarted all nodes, and the one with a wrong clock was back first, so it was asked twice and `watch` ended. The second fix then hid the 401 behind another node's timeout, as its tester found. The error now names both.

**Cost.** A bad token takes one more request to report.

**Test.** `one_nodes_refusal_of_the_token_is_not_final`.
