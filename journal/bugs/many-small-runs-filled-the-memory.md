# Many small runs filled the memory

**Found by** a reading of [the bound on large runs](runs-that-waited-for-loads-stopped-other-programs.md). In the scheduler's harness, 150 spaces on an executor with a budget of 1 MiB each had a run that read 1.5 MiB, and it held 226 MiB.

**Cause.** Any run could read 2 MiB, however many there were. Besides, replies that were ahead of their space's feed were not counted, and the space went on loading behind them.

**Fix.** Once memory has run out, smaller runs line up too, and the nth may read an nth of 32 MiB. The same load holds 55 MiB. Waiting replies count, and while memory has run out their space sends only the loads that the whole space needs.

**Cost.** Runs that do not fit together go in turns, so that load takes several times as long. Nothing changes while there is memory.

**What failed.** An equal share for each run made those above it go one at a time. With the line alone, a handler held its turn for a second while a derived value that it waited for stood behind it. With the thresholds lowered, that stalled nearly every seed of the simulator. So a value also has the turns of the runs that wait for it, and 60 strained seeds then passed with 16 turns.

**Loads that were already sent.** They all arrived, so with 150 spaces that each asked for 1.5 MiB at once the executor held about 190 MiB. Now each batch tells the store how large its reply may be, which is less the more batches are under way. Large documents then take more round trips. Reserving the largest reply for each call would have allowed a lane about ten calls at once, and ten spaces of a shard that is down would have stopped all others.

**One large document in each reply** still exceeded that, since a size is not known before it is read. From version 5, a batch with a small bound asks for nothing large, and may get an empty reply. It then waits in a line of the lane, of which 16 are under way at once. Only a batch that was just answered joins, so a shard that is down takes no places. One that fails between the two calls holds its places for a second. The second call has no bound, so a document that grows loses nothing. This costs such a load a second read and round trip, once over 16 batches are under way. The builds of indexes stay outside this line.

**Tests.** `lab/tests/scheduler/holdings.rs`: `many_runs_that_each_read_little_…`, `a_derived_value_reads_in_the_turn_…`, `replies_do_not_pile_up_…`, `replies_to_loads_that_many_spaces_…`, `large_documents_that_many_spaces_load_at_once_come_in_turns`.
