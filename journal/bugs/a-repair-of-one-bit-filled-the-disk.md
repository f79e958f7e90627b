# The repair of one bit filled a disk that was 40% free

**Found by** a tester of the fix that added the scrub.

**How it showed.** The store set its whole state aside and fetched it again, through the reserve. All spaces got 429, and then the store exited.

**Cause.** Nothing checked that the disk had room for both states.

**Fix.** While it fetches the rows, the store deletes the old state if less than its size is free beyond the reserve. Each group must first be repaired, or have heard from two other copies that they are whole.
Those answers come after the state was given up, so stores that give theirs up together all keep them. Deleting at the start, with no answers, could have lost every copy.

**What it cost.** The old state is then not there to examine or to salvage. The others vouch only for what they know: rows that have gone bad unnoticed on both would be lost.

**What is left.** With fewer than two sound copies elsewhere, after a restart during the repair, or when the log was set aside too, the folder stays and the repair can fill the disk.

**Tests.** `a_state_that_was_given_up_is_deleted_only_for_lack_of_room_and_with_two_sound_copies_elsewhere` and `a_copy_without_rows_counts_only_the_sound_ones_among_the_others`.
