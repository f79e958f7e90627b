# The command never left a stalled first node

Found by a tester of the clients. With the first of its nodes stalled, a write of 200 kB, `status` and `cluster remove` failed at every run, and never asked another node.

**Cause.** One silent attempt outlasted the time for all attempts: 30 s, or 5 s for the last two. A node that was cut off, and took 5 s to answer 503, did the same to those two.

**Fix.** That time starts once every other node has been asked. `status` still reports a node's reason for a 503, also if a later node is silent.

**Cost.** If no node can serve, the error comes later, by one attempt at each node but the last.

**Test.** `cli/tests/api/command_links.rs`: `a_first_node_that_uses_up_all_patience_…`.
