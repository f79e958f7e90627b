# A stuck value was started again at every cut, and held its space

**Found by** a tester of the core, whose recorder met it under random load.

**How it showed.** A followed value had an input that no copy could read. A commit skipped triggers, and at once a handler made a write over which the value could be computed. That event then stayed `accepted`, and every write got 503, for as long as the input was unreadable. Meanwhile the space committed over a thousand empty waves a second.

**Cause.** The store refused the handler's wave until followed values had caught up, so the run was withdrawn. The value got stuck again, but kept the result that it had never sent. Each cut withheld that result and marked the node, and a mark starts a stuck node again. So no wave found it at rest, and none said that followed values were current.

**Fix.** Withholding leaves a node alone that is already dirty and stuck. A change of its inputs, a read or the back-off starts it again, as for any other. Unsent logs took the same path.

**Cost.** None.

**Test.** `a_value_that_gets_stuck_after_a_withdrawn_run_holds_up_no_handler`.
