# A trigger told of a run that never committed

**Found by** a tester of reads. Of 600 rejected orders, up to 223 were shipped by an `onChange` on a derived value, with no fault.

**Cause.** A wave carried a node's pending value also when the node had become dirty since. A withdrawn run only made it dirty, so if its next evaluation waited for a load, the value of the withdrawn run was stored and fired triggers.

**Fix.** A wave carries the value and the logs of a clean node only, and asserts that when it is cut. For any other it carries the stale mark.

That alone starved a costly value under steady writes: it was dirty again at each cut, and in the test its trigger never ran. So once a followed value has missed a wave, handlers wait from its next evaluation until the cut, and after three misses direct writes do too.

**Cost.** That wait, of at most one wave's round trip. A suspect node with an unsent value is evaluated again.

**Tests.** `nothing_is_told_of_a_run_that_lost_a_race_…` and `a_costly_value_is_told_while_its_input_keeps_changing`. See also [what the checkers missed](the-checkers-did-not-judge-derived-triggers.md).
