# Two sound stores of three wait

**Partly open.** **Found by** two testers. A is down for 11 s, B dies, and A returns beside S. Every space answered 503, and `status` advised `cluster resume`, which refused.

**Cause.** A lost its vote after 8 s, and giving it back takes both S and B.

**Why they cannot go on unasked.** Compare two runs, each within the fault model. In both, A has been demoted, and S's disk is copied at that moment.

1. A stays dead. B restarts, and S reboots.
2. B dies. A returns, goes on with S, and acknowledges writes. Then A is cut off, B restarts, and S reboots from the copy.

S and B have the same disks and messages in both. If they serve, the second run loses writes to one old disk. If they wait, no reboot is survived for as long as a store is dead. So a rule serves either this case or the first run, and the first run is kept.

**The model.** A second developer checked that with `crates/replica/tests/votes.rs`. It searches all runs of three copies with one old disk and any number of reboots, up to four entries and one election, or three and two.

| Rule | Serves this case | Survives a reboot beside a dead store | Loses writes |
|---|---|---|---|
| Today's | No | Yes | No |
| Any two copies go on | Yes | Yes | **Yes** |
| The same, and a reboot asks demoted copies too | Yes | No | No |
| A demotion takes one entry | | | **Yes** |

The third rule would make every reboot wait for a store that has been dead for days. It would not even serve this case if A's machine had rebooted.
The argument holds for any rule, since it does not depend on what S and A do together. Nor need B die in the second run: it may stall, and nobody can tell those apart. A refused connection is no proof, as a firewall or a proxy can refuse too.

The model first lost a write under today's rules, since its recovery copied a log without the commit index. A copy that held both entries of its demotion could then win an election. The real fetch carries that index, and must.

**Fix.** `cluster resume` now ends the wait. Every commit needed two copies, so if only one member is named and all other stores answer, the best running log has them all. It takes the group over, and fences B.

Among five stores, B can die just as A's replacement has been added. `resume` took that empty learner for a lost disk, and refused in 3 of 18 runs of a new test. A voter that has kept running now says whether its log proposes a third voter, and if not, learners do not matter.
That was not enough. If A wakes just before B dies, B proposes it as a voter, and `resume` again refused beside four sound stores. A fresh `make test` on a busy machine met that, and a script that stalls the learner showed it every time.
From version 7, each copy lists the voters that its log proposes. Every later layout was committed by a quorum that included a survivor, so a learner that no log lists has never voted. That also serves a voter that has restarted, and needs no wait.
Taking only S's list would have needed no new message, and is wrong: B and A can have promoted the learner without S.

**Cost.** The seqs leap, as after any takeover.

**Tests.** `one_of_two_voters_resumes_without_an_empty_learner_…`, `an_empty_learner_keeps_…`, `one_of_two_voters_names_…`, `a_working_control_group_names_…`, `resuming_ends_the_wait_of_a_store_that_…`, `resuming_after_a_loss_of_power_needs_only_one_of_two_voters`, `known_issue_a_demoted_copy_and_one_of_two_voters_wait_for_the_operator`.
