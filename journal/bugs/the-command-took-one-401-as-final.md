# The command took one node's 401 as final

**Suspected by** a tester of the clients, and confirmed by the test.

**Cause.** A node whose clock is wrong refuses good tokens. The SDK asks a second node for that reason, but the command did not.

**Fix.** It passes over the first 401 if it knows another node.

**Cost.** A bad token takes one more request to report.

**Test.** `one_nodes_refusal_of_the_token_is_not_final`.
