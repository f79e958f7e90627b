# A nearly full learner never applied the deletion that would free its disk

**Found by** a tester of the fix that keeps copies off full disks.

**How it showed.** A nearly full store rebooted, was demoted, and missed some writes. It never caught up, so deleting the large space freed nothing there, and all its shards answered 429 for good.
The replacement of a damaged copy hung in the same way, half done, when its new rows reached the reserve.

**Cause.** A nearly full learner asked for nothing, not even entries. The scrub waited for the replacement to end before it gave up the damaged state.

**Fix.** Only a snapshot waits for room. The scrub also gives the state up when the disk is nearly full, the copy has dropped its rows, and two others are sound.
[The old state is then deleted](a-repair-of-one-bit-filled-the-disk.md).

**What it cost.** The missed entries come out of the reserve.

## A store that the logs no longer reach

**How it showed.** Such a learner needs a snapshot, and waited for room for good. With real processes, a store that did get its snapshot stayed nearly full too.

**Cause.** The snapshot's first chunk drops the rows that fill the disk, and it waited like the others. And nothing compacted a dropped range, so neither a snapshot nor a move gave the disk back on a store that took no writes.

**Fix.** The first chunk does not wait. A copy that had rows may use half the reserve for the rest. A dropped range is compacted once no older snapshot lives, if it held 4 MiB and a hundredth of the store.

**What it cost.** One compaction for each such copy that moves away or is replaced. A snapshot that never fits is begun again every 30 s.

**What is left.** An ordinary compaction that is larger than the reserve can still fill the disk. One run with a reserve of 150 MiB stopped just after the drop, most likely for that reason.

**Tests.** `a_nearly_full_store_that_was_demoted_applies_the_entries_that_it_has_missed`, `a_nearly_full_store_that_is_behind_the_logs_catches_up`, `a_copy_with_no_room_for_a_snapshot_drops_its_old_rows_and_waits`,
`a_copy_that_drops_its_rows_frees_their_disk` and `a_state_is_given_up_before_its_replacement_ends_only_on_a_full_disk_and_beside_two_sound_copies`.
