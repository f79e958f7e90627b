# A lone node gave metrics to an expired token

**Found by** a reader of the manual, and shown by a tester. One machine of three booted first, with its clock an hour slow, and answered an expired admin token's `/metrics` with 200.

**Cause.** Eight routes skipped the wait for another machine's clock, so that a lone survivor can be recovered. Metrics and the history are not needed for that.

**Fix.** Those two wait as all others do. Founding, `resume`, `recover`, `give-up` and `remove` still go by the node's own clock, and so does the status, whose refusal tells the operator which of them to run.

**Cost.** A node that has started alone gives no metrics until it hears another. Prometheus shows it as down.

**Test.** `a_node_that_has_heard_no_other_clock_…`.
