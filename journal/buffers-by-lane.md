# Buffers by lane

## The problem

Over three copies, a `tidewell` event cost about 25 µs to apply, 36 to write back and 23 or more to compact, and 20 KB of writes.
The Raft thread indexed every row, which capped a node near 60,000 events a second. The aims were 35 µs and 8 KB.
**Write-back costs half, and an event wrote 5.6 KB before compaction. With compaction the estimates are 35 to 45 µs and about 8 KB.**
No cluster ran the new code long enough to compact, no better tail was shown, and eight cores were not compared with four.

A node of both roles has 274 MiB for buffers by default. One buffer got 115, and it stood for only about 32,000 events, with a file of
40 MB. The rest of it was values that had been written over, 40 bytes for each version, and trees of keys that nobody scanned.

## What was built

- **Only the newest value.** Each key has one entry. A replaced value waits in a queue until no snapshot from before it lives,
  and then its block is used again. So a long snapshot makes the one buffer of its time fill as all did before.
- **One pool.** Buffers take chunks of 64 KiB as they grow. One ends at 60% of the pool, where it had 42%, and the next fills the rest meanwhile.
  If write-back needs more time than that, as in a bulk load, buffers shrink back.
- **A part for each lane.** The Raft thread copies rows into the parts' inboxes ([no longer](an-entrys-way.md)), and each lane indexes its own when it gets the next snapshot.
  Any reader first indexes what waits in the part that it reads, and so does the writer beyond 1 MiB. So no answer depends on a lane,
  and the engine's interface, the output gate and the simulator did not change.
- **One file for all parts.** RocksDB still holds a prefix of whole batches, so no crash can fall between two lanes' write-backs, and their number may change at a restart.
- **Keys are sorted late:** by space in runs of 8,192, and within a space only for a scan, or if it is very busy.
- **All cores by default,** up to 32 for each GiB of `--memory`.

## Results

The virtual machine had 32 vCPUs and load averages of 100 to 150. Two clusters of three nodes ran at once, on four cores each, which other
work still disturbed. `tidewell --scale 0.33 --doc-scale 0.02` was offered 8,000 events a second, and `counter --scale 0.1 --memory 256MiB` 10,000.
Every answer was right. The first four changes were measured together, as 4fcbc1ec. CPU is in µs an event, for three copies.

| Run | Code | All | Lanes | Raft | Write-back | Compaction | p99, ms |
|---|---|---|---|---|---|---|---|
| `tidewell`, 32 s | Old | 419 | 235 | 62 | 21 | none ran | 103 |
| | New† | 383 | 223 | 52 | 11 | none ran | 164 |
| `tidewell`, 100 s | Old† | 494 | 275 | 64 | 30 | 16 | 9% missed |
| | New | 435 | 262 | 55 | 16 | none ran | 659 |
| `counter`, 25 s | Old | 304 | 155 | 43 | 17 | 9 | 171 |
| | New† | 286 | 158 | 40 | 9 | none ran | 451 |
| The same again | Old† | 310 | 156 | 45 | 17 | 10 | 92 |
| | New | 310 | 173 | 40 | 9 | none ran | 77 |

† On the second set of cores, which had the worse p99 each time. Loading `tidewell` took 19 and 20 s, against 22 and 23. Its lanes got no dearer although they now index,
presumably since a read has fewer files to ask. Those of `counter` did. The Raft thread lost only a sixth, and all events still pass it.

**Listing keys by table,** in place of a list for each space, took indexing itself from 520 samples of 40,000 to 160, or by 4.5 µs. The build that had it also packed its log's entries.

**Compaction** was measured in `engine_bench`, with all sizes divided by eight and no rests: one copy, for what stands for 7 million events on 2 million documents.
Its Rust was built at the first level of optimization. Repeats of one setting wrote 1,330 to 1,470 bytes.

| For each event | Bytes written | Write-back, µs | Compaction, µs |
|---|---|---|---|
| A third of the memory, so about the old files | 2,545 | 11.3 | 11.0 |
| **As built** | 1,327 | 5.0 | 3.3 |
| The second level compressed | 1,186 | 5.0 | 4.2 |
| That, and twice as large | 1,175 | 5.0 | 3.6 |
| New files compressed | 915 | 5.8 | 4.0 |
| Both compressed | 872 | 6.1 | 4.9 |

Compressing new files would save 1.2 KB an event for 4.5 µs. CPU is the scarcer, so they stay plain.

**A point read** of a random document took 37 µs there on crowded cores, and 46 under the profiler. Blocks of 4 KiB took 40, and so did those with an index that
repeats whole keys. Without filling the block cache it took 37, and from compressed files 45. So nothing was changed. It is about 4 µs an event.

## What the 20 KB were

About 7 KB of log, 1 of padding, 3.5 of new files and 4 or more of compaction. A sync pads by 4 KiB on average, and purges wrote nothing in the window that was watched.
But runs without any compaction showed 24 and 28 KB. Linux caches a file in units as large as the writes that made it, and charges a process for
a whole unit whenever it is dirtied. The log uses its files again, also those that loading wrote in large records.

| A sync of 12 KB into a file that was | Bytes charged | CPU, µs |
|---|---|---|
| Written in pieces of 2 MiB | 1,639,000 | 278 |
| The same, and dropped from the cache | 16,300 | 296 |
| **Written in small pieces** | 17,600 | 215 |

The log now writes 16 KiB at a time. The run of 32 s then showed 10.1 KB, and 5.6 with packed entries. ext4 should write only the dirty blocks of
a unit, so **most of that gain is probably in the count, and not on the disk.** The device's own counters were of no use on a shared disk.

## What it costs

- **Replay.** A node of both roles flushes after up to 256 MiB of entries, where a full buffer did it after about 75. A lone store that was killed with
  192 MiB to replay was ready after 4.3 s, against 1.8 s with 60. It took 1.7 s of CPU against 1.3, and peaked at 375 MiB against 312.
- **The log** that is kept for a member that lags is counted in flushes, so it can be three times as long. Its upper limits are as before.
- **Small disks.** Buffered rows claim twice their bytes, so a nearly full disk flushes early, as before. The tests that fill three quarters of one still pass.
- **Memory** peaked at 880 to 946 MiB against 974 to 993, and with `--memory 256MiB` at 281 to 295 against 291 to 323.
- **More lanes.** An idle node with 32 used 2.9% of a core and 188 MiB, and one with 8 used 1.3% and 100. A space has only its lane's share of the caches.
- Write-back comes a third as often and lasts longer. Copies drift apart only by chance: each draws the size of every buffer, and its own limit on the log.

## Planted faults

The simulator has an engine of its own, so these went to the test that compares this one with tables in memory. It runs 64 cases.

| Fault | Caught in case |
|---|---|
| A replaced value is freed although a snapshot lives | 1 |
| It is freed one write too early | 3 |
| A reader does not index what waits | 1 |
| Nor does the deletion of a range | 4 |
| Write-back indexes only the first lane's rows | 2 |
| Merged runs count as sorted | 2 |

## What is left to the roofline

For three copies, in µs an event. The floors are estimates, from 11 rows and 2.3 KB an event, of which about 5 rows and 1 KB reach a file.

| Term | Now | Floor | The gap |
|---|---|---|---|
| Parsing rows, and dealing them out | About 5 | 1 | Each row is parsed twice and copied once on the Raft thread, which also unpacks followers' entries. |
| Indexing | About 8 | 4 | Growing the table, and a second copy. |
| Write-back | 11 to 16 | 6 | RocksDB's builder; the kernel clears each page twice, since the file is read back. |
| Compaction, from the model | About 10 to 15 | 5 | Keys and outcomes are merged again and again within their period. More at full size. |

## Reasoned about, and not built

- **Several threads for write-back.** One takes about 5 µs an event, which caps a node near 200,000 a second. Each would add a file to the first level.
- **Writing shards back in turn.** The same memory would hold three times the events again, with no bursts. But RocksDB would no longer hold a prefix of all batches, and replay would triple again.
- **Taking turns with the other copies.** At the peak each writes back for a third of the time and compacts for most of it, so turns would have to be faster and burstier.
- **Handing a lane's index to the buffer.** A layer's index is by its own rows. The look-up in the buffer's table, which is the cost, would remain.

## Wrong guesses

- That moving indexing to the lanes would also make it cheaper. It cost the same until the lists for each space went.
- That dropping a reused log file from the cache would save CPU. New pages cost more than large ones.
- That the pool would end stalls for fresh memory. While a node still grows, one profile had 7% of its samples in the kernel's clearing of new pages, on all threads.
