# A nearly full learner never applied the deletion that would free its disk

**Found by** a tester of the fix that keeps copies off full disks.

**How it showed.** A nearly full store rebooted, was demoted, and missed some writes. It never caught up, so deleting the large space freed nothing there, and all its shards answered 429 for good.
The replacement of a damaged copy hung in the same way, half done, when its new rows reached the reserve.

**Cause.** A nearly full learner asked for nothing, not even entries. The scrub waited for the replacement to end before it gave up the damaged state.

**Fix.** Only a snapshot waits for room. The scrub also gives the state up when the disk is nearly full, the copy has dropped its rows, and two others are sound.
[The old state is then deleted](a-repair-of-one-bit-filled-the-disk.md).

**What it cost.** The missed entries come out of the reserve.

**What is left.** A nearly full learner that the others' logs no longer reach needs a snapshot, and still waits for room. Letting it in needs a second limit inside the reserve, or it could fill the disk. That was not tried.

**Tests.** `a_nearly_full_store_that_was_demoted_applies_the_entries_that_it_has_missed` and `known_issue_a_nearly_full_store_that_is_behind_the_logs_never_catches_up`. The scrub's early giving up has no test of its own.
