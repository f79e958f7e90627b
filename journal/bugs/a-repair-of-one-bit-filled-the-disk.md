# The repair of one bit filled a disk that was 40% free

**Found by** a tester of the fix that added the scrub.

**How it showed.** The store set its whole state aside and fetched it again, through the reserve. All spaces got 429, and then the store exited.

**Cause.** Nothing checked that the disk had room for both states.

**Fix.** While it fetches the rows, the store deletes the old state if less than its size is free beyond the reserve. Each group must first be repaired, or have heard from two other copies that they are whole.
Those answers come after the state was given up, so stores that give theirs up together all keep them. Deleting at the start, with no answers, could have lost every copy.

**What it cost.** The old state is then not there to examine or to salvage. The others vouch only for what they know: rows that have gone bad unnoticed on both would be lost.

**The other cases.** With fewer than two sound copies elsewhere, after a restart during the repair, or when the log was set aside too, the folder stayed and the repair could still fill the disk. A file beside the old state now
carries the deletion over a restart. In the other two cases the folder may hold the last copy of something, so it stays. There the repair waits, since voters too fetch no rows once half the reserve is used.
That costs a shard's availability where the voter is needed and its rows would just have fitted.

**Tests.** `a_state_that_was_given_up_may_be_deleted_after_a_restart_but_not_after_its_repair_or_the_logs_loss`, `a_copy_with_no_room_for_a_snapshot_drops_its_old_rows_and_waits`,
`a_state_that_was_given_up_is_deleted_only_for_lack_of_room_and_with_two_sound_copies_elsewhere` and `a_copy_without_rows_counts_only_the_sound_ones_among_the_others`.
