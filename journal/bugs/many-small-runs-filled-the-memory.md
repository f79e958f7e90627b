# Many small runs filled the memory

**Found by** a reading of [the bound on large runs](runs-that-waited-for-loads-stopped-other-programs.md). In the scheduler's harness, 150 spaces on an executor with a budget of 1 MiB each had a run that read 1.5 MiB, and it held 226 MiB.

**Cause.** Any run could read 2 MiB, however many there were. Besides, replies that were ahead of their space's feed were not counted, and the space went on loading behind them.

**Fix.** Once memory has run out, smaller runs line up too, and the nth may read an nth of 32 MiB. The same load holds 55 MiB. Waiting replies count, and while memory has run out their space sends only the loads that the whole space needs.

**Cost.** Runs that do not fit together go in turns, so that load takes several times as long. Nothing changes while there is memory.

**What failed.** An equal share for each run made those above it go one at a time. With the line alone, a handler held its turn for a second while a derived value that it waited for stood behind it. With the thresholds lowered, that stalled nearly every seed of the simulator. So a value also has the turns of the runs that wait for it, and 60 strained seeds then passed with 16 turns.

**Still open.** Loads that were sent while there was memory all arrive. With 150 spaces that each ask for 1.5 MiB at once, the executor holds about 190 MiB until those runs end and it next evicts. A document's size is not known before its reply. Reserving the largest reply for each call would allow a lane about ten calls at once, and ten spaces of a shard that is down would stop all others. Dropping replies that do not fit could starve a space whose feed always trails them. A fix needs the executor to tell the store how large a reply may be.

**Tests.** `lab/tests/scheduler/holdings.rs`: `many_runs_that_each_read_little_…`, `a_derived_value_reads_in_the_turn_…`, `replies_do_not_pile_up_…`, `known_issue_loads_that_were_sent_while_there_was_memory_all_arrive`.
