# Two sound stores of three wait

**Partly open.** **Found by** two testers. A is down for 11 s, B dies, and A returns beside S. Every space answered 503, and `status` advised `cluster resume`, which refused.

**Cause.** A lost its vote after 8 s, and giving it back takes both S and B.

**Why they cannot go on unasked.** Compare two runs, each within the fault model. In both, A has been demoted, and S's disk is copied at that moment.

1. A stays dead. B restarts, and S reboots.
2. B dies. A returns, goes on with S, and acknowledges writes. Then A is cut off, B restarts, and S reboots from the copy.

S and B have the same disks and messages in both. If they serve, the second run loses writes to one old disk. If they wait, no reboot is survived for as long as a store is dead. So a rule serves either this case or the first run, and the first run is kept.

**Fix.** `cluster resume` now ends the wait. Every commit needed two copies, so if only one member is named and all other stores answer, the best running log has them all. It takes the group over, and fences B. `status` advises `recover` if most of the control group is awaited.

**Cost.** The seqs leap, as after any takeover. `status` still advises `resume` beside an empty or old survivor, or for stores that were fenced before, and that refuses and names `recover`.

**Tests.** `resuming_ends_the_wait_of_a_store_that_…`, `resuming_after_a_loss_of_power_needs_only_one_of_two_voters`, `known_issue_a_demoted_copy_and_one_of_two_voters_wait_for_the_operator`.
