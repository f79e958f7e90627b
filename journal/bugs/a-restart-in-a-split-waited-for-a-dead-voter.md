# A shard stopped although two sound copies ran

**Found by** the simulator and a reading of the code. There are four ways; one is mended, and two in part.

## A restart in the upper half of a split

**How it showed.** A process restarted with a split in its log that it had not applied, while another voter was dead. The lower half served again, and the upper half waited for the dead voter.

**Cause.** A copy that is born of an entry from before the start might have voted in a life that its disk has forgotten. The marker's proof was not passed on to it.

**Fix.** A copy's ticket now records where its log ended at its last recovery without proof. Once the parent is proved current, it vouches for each untouched child that split off after that. The removal of
any copy ends the vouching, since an older engine could have the split applied again. It costs nothing.

**Test.** `a_process_restarts_at_any_moment_of_a_split_beside_a_dead_voter`.

## A voter that fails while a damaged copy is replaced

**Cause.** The damaged copy had been demoted, and promoting it again takes a quorum.

**Fix.** It stays a voter. Where the leader used to demote it, it now tells it to replace its rows, and does not demote it for its silence while its store is heard. It fetches at a learner's pace. Only one voter is told at a time:
if damaged voters began by themselves, two of them would stop their group for the whole repair.

**What it cost.** One more message.

**Tests.** `either_sound_voter_may_fail_at_any_moment_of_a_damaged_copys_repair` and `two_damaged_followers_are_repaired_in_turn_under_one_leader`.

## A copy that missed three changes of members

**Cause.** A start on another machine asks the voters of its time. After three changes, those may all have left, so a quorum's word on the ticket was not taken.

**Fix.** Each answer says since which entry its sender has been a voter, or about to stop being one, and has forgotten nothing. One that spans the whole gap was asked by any such start, so its word counts. It costs a few bytes in an answer.

At first the span was kept in memory, so the shard still waited if that copy had flushed and restarted since. It is now kept with the copy's ticket. The engine may be flushed past a change before the log has the note of it,
so the note names its generation, and beside a later state the span begins anew. The tickets are written once more at each change of members.

**Tests.** `a_copy_that_missed_many_changes_of_members_restarts_beside_a_dead_voter`, and `a_voter_that_was_a_learner_meanwhile_cannot_prove_a_disk_current`, which fails if the span is not checked.
With restarts, they are `a_copy_that_missed_many_changes_of_members_restarts_beside_a_dead_voter_and_one_that_has_restarted` and `a_former_learner_proves_no_disk_current_after_a_restart_either`.

## What is left

| Way | Why |
|---|---|
| A reboot within 8 s of another store's death | No fix is possible. The rebooted store cannot tell its disk from one restored to before a write that only it and the dead store had, and that case must wait. `cluster resume` is the operator's word for the difference. |
| A voter fails during a repair, after a handover | The next leader has not heard of the damage, and demotes the copy after 8 s, as it does one whose disk was emptied. Sparing every voter that fetches rows would have all of those fetch at full speed beside the load, and was not built. |

The first has the test `known_issue_a_reboot_beside_a_store_that_has_just_died_stops_the_group`.
The second has `known_issue_a_voter_that_fails_after_a_handover_during_a_repair_stops_the_group`.
