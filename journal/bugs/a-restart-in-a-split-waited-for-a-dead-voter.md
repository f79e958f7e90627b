# A shard stopped although two sound copies ran

**Found by** the simulator and a reading of the code. There are four ways, and three are mended.

## A restart in the upper half of a split

**How it showed.** A process restarted with a split in its log that it had not applied, while another voter was dead. The lower half served again, and the upper half waited for the dead voter.

**Cause.** A copy that is born of an entry from before the start might have voted in a life that its disk has forgotten. The marker's proof was not passed on to it.

**Fix.** A copy's ticket now records where its log ended at its last recovery without proof. Once the parent is proved current, it vouches for each untouched child that split off after that. The removal of
any copy ends the vouching, since an older engine could have the split applied again. It costs nothing.

**Test.** `a_process_restarts_at_any_moment_of_a_split_beside_a_dead_voter`.

## A voter that fails while a damaged copy is replaced

**Cause.** The damaged copy had been demoted, and promoting it again takes a quorum.

**Fix.** It stays a voter. Where the leader used to demote it, it now tells it to replace its rows, and does not demote it meanwhile. It fetches at a learner's pace. Only one voter is told at a time:
if damaged voters began by themselves, two of them would stop their group for the whole repair.

At first only the leader that had ordered the repair spared it, and the next one demoted it after 8 s. Now a copy that has forgotten nothing answers any leader's heartbeats by saying that it is catching up. That keeps its vote, and counts for no quorum.
It also holds for a voter that only lags, and after a restart in the repair. A copy whose disk was emptied is still demoted, and could not have recovered beside a dead voter anyway.

A tester of that fix retired a store while one voter fetched over a slow link. The shard stayed at four voters, and one death stopped it. So a voter is now spared only if the quorum would be no smaller without it.

**What it cost.** Two more messages. A voter that lags beyond the log keeps fetching at a voter's full speed, where it used to slow down once it heard of its demotion.

**Tests.** `either_sound_voter_may_fail_at_any_moment_of_a_damaged_copys_repair`, `either_sound_voter_may_fail_after_a_handover_during_a_repair`, `a_voter_that_is_catching_up_does_not_raise_…` and `two_damaged_followers_are_repaired_in_turn_under_one_leader`.

## A copy that missed three changes of members

**Cause.** A start on another machine asks the voters of its time. After three changes, those may all have left, so a quorum's word on the ticket was not taken.

**Fix.** Each answer says since which entry its sender has been a voter, or about to stop being one, and has forgotten nothing. One that spans the whole gap was asked by any such start, so its word counts. It costs a few bytes in an answer.

At first the span was kept in memory, so the shard still waited if that copy had flushed and restarted since. It is now kept with the copy's ticket. The engine may be flushed past a change before the log has the note of it,
so the note names its generation, and beside a later state the span begins anew. The tickets are written once more at each change of members.

**Tests.** `a_copy_that_missed_many_changes_of_members_restarts_beside_a_dead_voter`, and `a_voter_that_was_a_learner_meanwhile_cannot_prove_a_disk_current`, which fails if the span is not checked.
With restarts, they are `a_copy_that_missed_many_changes_of_members_restarts_beside_a_dead_voter_and_one_that_has_restarted` and `a_former_learner_proves_no_disk_current_after_a_restart_either`.

## What is left

A reboot within 8 s of another store's death still stops the shard, and no safe fix is possible. The rebooted store cannot tell its disk from one restored to before a write that only it and the dead store had, and that case must wait.
The third copy cannot tell either, since the write would have passed it by. `cluster resume` is the operator's word for the difference.

The test is `known_issue_a_reboot_beside_a_store_that_has_just_died_stops_the_group`.
