# An outage after a skipping commit holds up the whole space

**Found by** a tester of [the fix for new followers](a-new-follower-never-got-its-turn.md).

**How it shows.** A followed value was behind a commit that had skipped triggers, and one of its inputs had an outage of 25 s. All writes, the writing handlers of other programs and even the follower's removal waited that long. The manual promises that other programs go on through an outage.

**Cause.** [Writes wait](skipped-triggers-fired-for-derived-values.md) until followed values have caught up with such a commit, so that their own changes can be told apart from it. Only a load that fails for good ends the wait.

**What failed.** Commit d706829 *parked* a followed value once its load had failed for about 2 s. The value got [a muted mark](a-stuck-value-fired-by-the-later-write.md), and writes went on. A second reader showed on real processes that this traded the hang for wrong answers, so it was undone. In each row an import takes the value from 0 to 100 during an outage of 9 s, and one ordinary change follows.

| The change | Right, and told if it waits | Told with parking |
|---|---|---|
| It adds 1. | 100 to 101 | 0 to 101 |
| It takes 100 away. | 100 to 0 | nothing |
| It writes an input, and leaves the value as it is. | nothing | 0 to 100 |
| It deploys the program again, with a new comment. | nothing | 0 to 100 |

The right `before` is the value of the state between the import and the change. Once the change has overwritten an input, nothing can compute that. The tests missed it because the same commit let the scheduler's checker accept such events in any history with a long outage. The checker is as strict as before again. Parking did not even end the hang: a second import during the outage took its turn and held all writes.

**Why holding only some writes cannot be right either.** To hold only the writes to the value's known inputs would mend these four rows. But the run that waits has read only some of its inputs, and what it reads next depends on the document that has the outage. So any write may be to a later input, with the same wrong answers. Only holding all writes is right, unless the store keeps the overwritten documents and the executor can compute a value for a past state. Neither can, and waiting is better than a wrong answer.

**Fix.** Gaps have since given a third way. Once a load has failed for about 12 s, the followed values that wait for it count as stuck, as after a permanent failure, while their runs go on waiting. Writes then pass, and if one of the other kind does, only those values' next change is listed as a gap.

The same goes for loads that are only slow. 12 s after such a commit, or after the space has opened without a write since, a followed value counts as stuck if it waits for loads and one has taken 500 ms. One that merely has much to read or compute is still waited for, so an ordinary large import leaves no gap. `other_programs_go_on_beside_very_slow_loads_…` shows it.

At first the node's own standstill counted as a slow load. The simulator's seed 337 skipped ahead just after a space had opened, and got two needless gaps. Now the 12 s begin again if their timer is a second late. A standstill that ends sooner than that can still leave a gap. `a_standstill_after_an_import_is_not_taken_for_a_slow_load` shows it.

**Cost.** Such a gap needs an operator, where the whole space used to wait for an exact answer.

**Tests.** `other_programs_go_on_through_a_long_outage_after_an_import_which_leaves_a_gap`. `an_outage_after_an_import_does_not_change_what_a_trigger_is_told` has the four rows, and `random::triggers_hear_of_each_write_through_long_outages` runs under the strict checker.

**The way out.** A tester of rights got the same hang from 5,000 looping values of a confined program, which could be neither paused nor removed. Now such a program's removal, and a change of only its rights, limits or pause, go through once they have waited in line for up to 8 s. If that can change values, each followed value that is behind gets a gap, so no trigger is told anything wrong. `a_confined_program_can_be_removed_while_values_are_behind_an_import_which_leaves_gaps` shows it. The same for every program was tried, and the strict checker refused its gaps. `stopping_a_confined_program_behind_an_import_…` has it judge these.
