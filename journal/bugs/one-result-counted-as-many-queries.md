# One result counted as many queries

**Found by** testers of rights and of the record. Thirty watchers of one result counted as thirty queries, and a query that met the end of a lease as two.

**Cause.** A result counted each time that it was confirmed, and before the output gate, which may drop it.

**Fix.** The count waits at the gate with its result. A watched result counts only if the query ran for it, or was refused.

**Tests.** `a_result_counts_once_however_many_watchers_join_it` and `a_result_that_never_leaves_its_holder_does_not_count`.

**What remains.** Around stalls and stops, the tester's script still counts 18 of 2,880 queries twice. Probably a node asks again while an answer that has left is late. That has no test.
