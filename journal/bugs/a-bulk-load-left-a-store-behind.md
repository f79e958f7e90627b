# A bulk load left a store minutes behind

**Found by** a tester of six machines. While 94 million documents were loaded with no fault, one store kept falling behind, by 30 to 100 s and once by twelve minutes. At one look all its 24 shards had only two current copies, and it needed five snapshots.

**Causes.** A leader slowed writes only for its own engine, and a quorum does not wait for the third copy. And a store whose compaction is behind pauses its followers before its leaders, since no event waits for those. So by our reading its own imports could take all the room that it had.

**Fix.** A client's large write, from 128 rows or kilobytes on, waits while a voter that answers is behind, and either its engine is full or the leader's log is written in bulk. It also waits while the store's own followers wait for the engine.
Each lane still takes about a megabyte of such writes a second, so a single large commit gets through. A copy that has not caught up for a minute is no longer waited for.

| Option | |
|---|---|
| Hold back all of the shard's writes, as for a new copy | Not built. One slow disk would then delay events, which it does not today. |
| Let no large write through | Not built. A copy that lags for another reason would stop them for a minute. |
| Have followers warn before their engines are full | Not built. It needs a message, and the pace is the same in the end. |

**Measured.** Three stores with `--memory 64MiB` took 700 MB into one shard. One store's compaction was held to 15 MB a second, so that its engine took next to nothing for 10 to 12 s at a time. One run each, the second of a test build.

| | The copy's worst lag | The load took | Until all copies were current |
|---|---|---|---|
| Before | 39 s | 7 s | 45 s |
| After | 10.3 s | 43 s | 43 s |

So a copy is still as far behind as its engine's longest stall. On six machines, the largest lag in a load of 150 s was 4.6 s.

**Cost.** A load goes at the pace of the slowest store, and its client gets more 429s.

**Tests.** `an_import_waits_for_a_copy_that_falls_behind_and_events_do_not`, `large_writes_are_to_wait_for_a_voter_…` and `a_stores_own_large_writes_leave_…`.
