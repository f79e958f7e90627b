# `cluster up` failed after an interrupted removal

Found by a tester of the operator's tools. Every later start ended with "node-1 has ended (exit status: 0)".

**Cause.** Only the end of `cluster remove` took the node out of the layout, and a start took any node's end for a failure.

**Fix.** A node that ends because it has been retired is taken out of the layout, and the start goes on.

**Test.** `cli/tests/api/cluster_up.rs`: `a_folder_opens_without_a_node_…`.
