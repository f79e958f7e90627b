# Repairs ignored the disk's reserve, and one full store refused data for good

**Found by** a reading of the code; the manual warned of it.

**How it showed.** A repair or a move could fill a store's disk, and the store then exited. One nearly full follower made all its shards answer 413, which clients do not repeat, until an operator acted.

**Cause.** The controller knew nothing of disks.

**Fix.** Each store reports its room beyond the reserve. The planner gives it only copies that fit, and moves the shards off a nearly full one. A nearly full store takes in no rows as a learner. The refusal is a 429,
since it passes. A write of the state that meets a full disk, as while a compaction fails, is repeated for 30 s.

**A fetch still overshot.** A tester of the disks saw free disk fall to nothing where a fetch should stop at half the reserve. A trace of the files showed three causes. Rows in the write buffers were not counted (21 MiB).
The disk is measured only five times a second (13 MiB). And each waiting copy wrote a first chunk twice a minute, for ever. Now the store gives its copies a number of bytes, less the buffers, and each chunk is taken from it.
A copy without room drops its rows once and then writes nothing. That costs a few early flushes when the room runs out, whose files bring the next compaction nearer. With real processes, a fetch that should stop at 32 MiB stopped at 25, since chunks that were asked for are still taken, and free disk then stayed there. But its sixteenth file set off a compaction, which filled the disk for two seconds, as below. The tests are `a_fetch_stops_at_its_room_between_two_measurements_and_then_writes_nothing` and `rows_count_as_buffered_until_they_are_on_the_disk`.

**What is left.** The log that a repair keeps is not cut when the disk is nearly full, though it then grows only by accepted work.

A compaction could still fill the disk, and a write of the log then stopped the store, until [its room was counted](a-compaction-filled-the-disk.md). RocksDB's `SstFileManager` was read and not used. Its compaction buffer is compared with the free disk only
after a first failure. Its largest allowed space counts a compaction's inputs, so it would refuse the one that frees a deleted space, and writes stop once the first level is full. Stopping a compaction when the reserve is reached would do, but RocksDB's C interface can stop only manual ones, and a compaction filter cannot fail.

A later tester saw a repair end so in 2 of 8 runs, each time at the write of `map`, which unlike the state did not wait for room. Now `map` and the label beside it wait in the same way, each attempt with a new file (`a_file_is_replaced_whole_once_a_full_disk_has_room_again`). The store sends no reports meanwhile, so it may show as down. A write of the log in those seconds can still stop it. In 3 of 3 runs the drop of a fetch freed no disk, seemingly because its compaction lacked room too.

**Why a failed write of the log stops the store.** After a failed write or sync the kernel may have dropped pages that it calls clean, so a repeat that succeeds proves nothing. Only a start reads what the disk really holds.
A store that ran on without a log could neither vote nor apply a deletion, so it would gain nothing. This is documented behaviour, which `a_store_whose_disk_is_full_stops_and_the_others_go_on` and
`stores_whose_disks_are_all_full_lose_nothing_and_go_on_once_there_is_room` test.

**What it cost.** A repair now waits where it might just have fitted. Clients get 429 where they got 413.

**Tests.** `a_nearly_full_store_gives_its_shards_away_and_gets_none_that_do_not_fit`, `a_nearly_full_store_takes_in_a_new_copy_only_once_it_has_room`, `only_a_lack_of_room_is_waited_out`, and `api/full_disk.rs`.
