# One run that read its index filled the memory

**Found by** a tester of the executor. A handler rewrote one document of 900 KB in a loop, and read its index in each round. That run took 1.3 GB. Under a memory limit its event killed one node after another, and got no outcome.

**Cause.** The entries of a handler's own writes were kept under the document's whole value, so every version stayed. Nothing counted them.

**Fix.** They are kept under a digest, and count against a limit of 64 MiB with the rows that they lead to ([the design](../own-writes-in-indexes.md)). The same load now leaves the nodes at 105 to 127 MiB, and the event fails at its CPU limit.

**Elsewhere.** The ranges that a run had listed were counted only for derived values. A run's ids and ranges now have a limit too.

**Tests.** `the_earlier_values_of_a_rewritten_document_are_not_kept` and `a_run_that_lists_ever_more_ranges_fails`.
