# Compactions that met bad blocks cost all stores their states

**Found by** a tester of the core, as what [two earlier fixes](a-repair-cost-the-whole-state.md) had left.

**How it showed.** One byte rotted on each of three stores, each in another shard, and clients wrote. The three compactions came within a second, all stores set their states aside, and 18 of 24 spaces were out of reach. An only store stopped at each such compaction.

**Cause.** RocksDB refuses all writes after a compaction has met corruption, so the store had no choice. Three places gave up a state, each under its own conditions, and only a random delay kept stores apart.

**Fix.** There is one rule. Whatever meets a bad block only lists its file, and only `BadFiles::watch` gives up a state, when it is that store's turn.

- A listener clears the error of a compaction that could not read a file. All other errors stay fatal. Turning off the paranoid checks would also have hidden failed writes of compactions, and files that cannot be opened.
- Adding a file reads one block of each older file in its range, and failed at a bad one too. The write is repeated behind a new file with one tombstone, which ends that search.
- Each envelope between stores says whether all of the sender's copies are whole, and whether it means to give up its state. The lowest id goes first, and the next waits until that store is whole again.
- The scrub reports rows once for as long as there is a bad file. Scans of the new rows can still run into the block, and at first the store replaced its copies for ever.
- A compaction may still find the block in its cache, and replace the file. The state then stays.

Three leads were true and are mended with it. A read that failed with EIO listed no file. A store with a bad file and no copies stayed unready. One whose copy had been demoted was ready in spite of its bad file.

**What it cost.** An envelope has one more byte. The listener needs RocksDB's C interface, and so unsafe code. With fewer than three copies a bad file stays, and its compaction is repeated every second; before, the store stopped, or fetched its state from the one other copy. A store also waits while a neighbour takes in a new copy.

**What is left.** A bad block between two small shards damages both. With such blocks on all three stores at once, a shard can thus have two damaged copies that nobody knows of yet, which is beyond the fault model. If the sound one's store goes first, the shard serves from the damaged two until that state is moved back. No other store goes meanwhile.

A bad block in an only copy's table of spaces makes its whole shard answer 503 after a start, as it did before. One copy is outside the fault model, so the manual only says so.

**Tests.** `stores_whose_compactions_all_meet_a_bad_block_give_up_their_states_in_turn` with real processes, `of_stores_that_ask_for_a_turn_only_one_finds_the_others_whole`, `a_compaction_that_meets_a_bad_block_lists_…`, `a_compaction_that_cannot_write_still_stops_all_writes`, `writes_go_on_right_at_a_bad_block` and `only_a_failed_read_makes_a_file_bad`.

Each was seen to fail with one line of the fix undone: clearing the compaction's error, clearing no other, the order of turns, the shield, the repeated write, and EIO. The test with real processes passed when stores took no turns, so it now checks when each one went.
`a_bad_file_keeps_a_store_unready_while_its_copy_is_demoted_…` fails if only voters are counted.
