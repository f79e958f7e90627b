# A proxy can hold back a keyless change

**Open for requests that name nothing.** It is what [an earlier fix](a-keyless-change-woke-and-undid-later-ones.md) left.

**How it shows.** A proxy holds a change without a key, and keeps its own connection to the node open. The client gives up, sends the change again, and makes a later one. The proxy then delivers the first, which undoes that. Requests under `/v1/cluster` have no keys, so a late `cluster recover` was judged by the cluster's state when it arrived. If the same stores were away again by then, it fenced them and gave up their writes.

**Why no node can mend it.** Take a second history, in which nothing was held back and the operator means to make the first change once more. The node gets the same bytes at the same time on an open connection. It must act in the second history, and so acts in the first. Only the request could tell them apart, by a key, a date or the revision that it was planned from. To demand one [breaks every plain `curl` line](../late-steps.md#changes-without-a-key).

**Fix, for the command.** `cluster recover`, `resume` and `give-up` make a dry run, and their order names its `revision`. That is a hash of the groups that cannot go on, with their copies' generations, terms and boots. The node that would act compares it with its own survey. If it differs the node refuses, and the command plans again. The map's version would not do: it changes all the time while the control group runs, and not at all while that is down. A date would need a known time, which these commands must do without.

The first version left the terms out. A tester then held an order back through an outage that ended by the stores' return, which changes neither a generation nor the survivor's boot, and lost 12 of 12 confirmed writes in the next. `give-up` had the same hole, and has only the map to go by. That did not take the new term of a leader that was elected again, and now does, at the cost of one change for each such shard. A survivor that was cut off for all of the time in between still cannot tell the two outages apart.

The other requests need nothing. A name is removed only once, and `init` needs empty seeds. A late `finalize` would have to be held until the next release runs on every node.

**Cost.** Each order takes a second survey, of 2 s. Nodes give a revision only at version 7, since 0.6.0 refuses the field.

**Tests.** `a_recovery_that_is_held_back_until_the_next_outage_…`, `the_map_learns_the_term_…` and `an_order_does_nothing_in_a_later_outage_…`. The remainder has `known_issue_a_keyless_change_that_a_proxy_holds_back_acts_late`, which also shows that a key prevents it.
