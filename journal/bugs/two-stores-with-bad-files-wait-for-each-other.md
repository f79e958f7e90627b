# Two stores with bad files wait for each other

**Found by** a tester of [the fix that caused it](a-store-with-a-bad-file-vouched-for-its-copies.md).

**How it showed.** Two of three stores each had one flipped byte, in different shards, and room for 0.6 of their state beyond the reserve. In 4 of 4 runs neither was repaired. The first one's free disk fell far into its reserve. In two runs most writes got 429, and in one the store exited. No read was wrong.

**Cause.** The first store gave up its state, and could delete that only on the word of two stores without a bad file. The second may give up its own only once the first has recovered. The fetch also [overshot the reserve](repairs-ignored-the-disk-reserve.md).

**Fix.** A store with a bad file reads each copy from the disk, and its answers vouch for those that it has read whole. Any new error of a read or a compaction voids that, and so does a restart. Ranges would not do, since a file of the first level spans them all.
The answer of a store that has fallen silent no longer counts either.

**What it cost.** One flag in an answer, a thread, and one more read of the state after each new bad block.

**If the second store cannot read a copy,** the old state holds one of the last two sound copies of those rows, so it is kept. Fetching all shards at once then used up the room. Now that shard goes first, after which the old state may be deleted.

**If the room runs out all the same,** the first store has the sound copy read throughout, by the rehearsal of a snapshot, which writes nothing. After that the second store's damaged copy counts too, provided that it answers, and the old state is deleted.
Damage that the sound store did not know of fails the rehearsal, and the old state then stays. On three real stores, both were still stuck after two minutes without this, and were repaired with it.
**The price:** until the fetch ends, the rows in the second store's bad blocks are on one disk only. Waiting kept them on two, but one of those in a folder that only an operator could use.
The repair's own compactions can still [fill the disk for a moment](repairs-ignored-the-disk-reserve.md).

**Tests.** `a_store_first_fetches_the_shard_that_another_with_a_bad_file_cannot_vouch_for`, `a_store_with_a_bad_file_vouches_for_a_copy_that_it_has_read_since`, `a_copy_is_vouched_for_once_it_reads_whole_and_until_new_damage_is_met` and `a_copy_without_rows_does_not_count_the_answer_of_one_that_has_died_since`. `a_store_without_room_goes_on_beside_one_sound_copy_…` shows the last resort.
