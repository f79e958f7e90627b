# A restored shard lost the copy that the others were fetching

**Found by** the simulator, with seed 42000332 at commit `74d75d5e`.

**How it showed.** After a restore from snapshots, one shard never got a leader. Two copies stayed recovering, at entries 50 and 56, and logged
`no copy has a state that leads up to the newest log`. The third was gone. No answer was wrong. Fences, timekeeping and imports had all just been replaced,
and were suspected, but had no part in it. The scripted runs below end alike at `a2ee685b`, which is 0.3.0.

**Cause.**

| At | What happened |
|---|---|
| 5.7 s | All stores were restored. The shard's copies had applied 50, 56 and 63 entries, and the newest had cut its log past the others. |
| 9.425 s | The copy at 56 dropped its rows, to fetch those of the newest. |
| 9.683 s | In mid-transfer, the fault Amnesia emptied the newest copy's disk. |

That left a state at 50, and a log that began after it. The entries between were on no disk.

This takes two old disks and an empty one at once, so it is beyond the fault model. With one, a majority has every entry up to the start of any log, so
at most one voter besides the damaged one needs a snapshot, and the source is a third that may not be harmed.
The shard must wait for the [same reason as before](three-recovering-copies-wait-for-each-other.md): the operator still has the snapshot, and to go on unasked would give up what it holds.
The simulator played the operator only if it had taken a copy's state directly, and not if it had taken the source of a transfer.

A scripted run showed a worse form that no seed had. If both older copies have dropped their rows, the cluster has no state of the shard at all.
`cluster recover` was tried on both forms. In the first, the shard went on from the oldest copy. In the worse, it listed the shard with no survivor, and no partial rows were served.

**Options.**

| Option | Verdict |
|---|---|
| Keep the old rows until the new ones are whole | The only full cure. But a snapshot's rows go straight into the tables so that a nearly full disk can still catch up. Built last, for one case: see below. |
| Older voters fetch one at a time, the oldest first | Some whole state would always be left. But an oldest copy that answers and cannot fetch, as on a full disk, must not keep the shard from a majority. Built later: see below. |
| The simulator harms no disk until a restore has settled | It would no longer check that a shard goes on from older copies that are whole. |
| The simulator runs `cluster recover` | That has nothing to go on from in the worse form, and takes over other stuck groups too, which could hide a bug. |
| The simulator puts back the disk that it took | Chosen. It is the manual's first remedy, serves both forms, and loses nothing of that shard. |

**First fix.** The simulator does so only after a restore, 15 s after all faults have ended, and only if all copies of some group recover, the newest of them is on another store and lacks its rows,
and the disk that was taken has a newer state of that group. So a copy that drops its rows with no such source is not rescued. It draws no random number, so other runs stay as they are.
At the same commit the seed then ran as before up to that point, and passed.

**Second fix.** The newer of the two older voters keeps its rows until the oldest has fetched. If the source is lost meanwhile, the shard goes on from that copy, as it would have a moment earlier. It has served nothing by then.
The oldest shows its progress with `KeepLog`, which 0.4.0 has too. After 4.5 s without that the other goes ahead, so a full disk holds nothing up.

**Cost.** The first transfer has the link to itself, so the shard serves no later. Beside a stalled copy it serves 4.5 s later.

**Third fix.** The wait remained if the oldest stalled, the other went ahead, and the newest was then lost. Since snapshots can be taken in as files, keeping the old rows has become cheap.
The copy that goes ahead writes all of the snapshot into files, and drops its own rows only with the last chunk, when it no longer needs the source. If the source is lost before that, the shard goes on from its rows. No message or stored row has changed, and no other copy fetches in this way.

**What is left.** If that copy has no room for both states, or cannot take files, it drops its rows first, or two tight disks would keep the shard from a majority. That, or a crash between its last chunk and the files' arrival, is a further fault on top of the stall and the lost disk.
The remedy is then the old one, and the simulator still puts that disk back. If only the lost disk had a later layout, the shard needs `cluster recover`, which now has a copy to go on from.

**Tests.** `a_restored_group_whose_newest_disk_is_lost_at_any_moment_…`, `a_restored_group_does_not_wait_for_an_oldest_copy_…`, `a_restored_group_goes_on_from_the_next_disk_…`, `a_restored_copy_that_has_no_room_for_two_states_…`, `a_range_may_keep_its_rows_…` and `a_restored_shard_that_loses_the_source_of_its_transfers_…`.
The last used to wipe the source once the second copy had dropped its rows, and now does so during its transfer. It also demands that no disk is put back.
What is left has `known_issue_a_restored_shard_with_two_tight_disks_…`.
