# An entry's way, and a post's

## The problem

Outside the lanes' own logic and compaction, an event took about 66 µs against a [roofline](event-roofline.md) of 20 to 25: pending writes and packing, Raft's thread, the log, indexing on three copies, the links and the clients' thread.
**About 5 µs of that are gone, and [14 more where there are watchers](watchers-rounds.md). The rest stays,** for the reasons at the end.

## Method

All builds were optimised, without LTO or a profile, on a shared virtual machine with 32 Intel Xeon cores and load averages of 60 to 100. Data lay in memory, unless the disk is named. Profiles are of 10 s with call stacks, of three nodes on nine cores.
A pair is two clusters at the same time on those cores, with one seed: `tidewell --scale 0.4 --doc-scale 0.01` with shared clients, 16,000 events a second each, for 12 s. Threads that did not change differ by up to 7% within a pair, and latencies say little.
Some pairs missed events on both sides, when other work took the cores. Every answer was right. A release's profile already inlines some of what was changed, so it will gain less.

## Where it went

One profile of f8561793, with all spaces, at 18,000 events a second and ticks of about 15 ms. Sampling added about a tenth.

| | µs an event | Of which |
|---|---|---|
| Raft's thread | 30 | Unpacking 4.8; dealing rows out 4.2; the groups 3.6; frames and TLS 2.6; the kernel's writes 3.9; decoding and stepping 2.6; sleeping, and waking the log 2.7 |
| Clients | 24 | The kernel 4.3. No function of ours has over 1. |
| Indexing, on lanes | 11 | 33 rows. A third is the wait for the table's slots. |
| Links | 9 | The kernel 4.6 |
| The log | 6 | The kernel 3 |
| Sealing and packing, on lanes | 4.3 | LZ4 2 |

An event logs about 1,360 bytes, which are 2,300 unpacked. A log of 17,700 events had these:

| Rows | For an event | Bytes |
|---|---|---|
| Compressed documents, of 1,390 bytes on average, whose text is random | 0.87 | 738 |
| Other documents | 1.45 | 177 |
| Outcomes and keys | 2.4 | 135 |
| The outbox, its marks and counters | 1.6 | 118 |
| Headers | 1.3 | 71 |
| Changes, derived values, usage and spaces' names | 1.3 | 120 |

So only deltas could save many bytes, and [they cost as much CPU as they save](costs-follow-load.md#what-is-still-missed).

## What happened to the bytes

| Step | Before | Now |
|---|---|---|
| The leader's lane writes, seals and packs | Four copies, and LZ4 | The same |
| The leader sends them | One copy into the entry, and for each follower into the envelope, the frame, TLS and the kernel | The same |
| A follower's link | Five copies from the kernel to the frame, which grew by copying beyond 64 KiB | The frame gets its room at once. |
| A follower decodes | One copy, and one pass that checks the rows | The same |
| It unpacks | A vector for each compressed value, a copy of that and two of each key. A pass put all documents into a table, in case a delta came. | Each value is unpacked in its place. The table is made only for a delta, which only 0.4.0 logged. |
| Each copy deals rows out | Two lists of all rows, a pass for their sizes, and a copy into the lane's parcel | One pass finds that a part is all for one lane, which gets it by reference. |
| Its lane indexes | One copy | The same. The value's block is fetched while the table's slot arrives. |
| Each log | One copy, a CRC, and the kernel's copy | The same |

A part under 1 KiB is still copied, or it would keep many times its length allocated. So is one that spans lanes, as where the leader has another number of them, and one with an expiry.
An LZ4 block that gives fewer bytes than its row says now spoils that row. It used to pass.

## Each change by itself

| Change | Measured | Before | After |
|---|---|---|---|
| Unpacking in place, and rows by reference | Raft's thread, µs, in a pair | 40 | 37 |
| | The same at 9,000 a second with all spaces, where an entry has about one event | 78 | 78 |
| | Its samples outside the kernel, in two more pairs | 9,408; 10,745 | 8,017; 9,581 |
| Indexing in six short loops | Its samples, in the first of those | 3,912 | 3,662 |
| A request's state and result are fetched ahead, and its answer does not count against tokio's budget | The clients' samples outside the kernel, in the second | 8,733 | 8,294 |
| A frame gets its room at once | Growing on the links' thread, µs, in profiles at different rates | 1.0 | 0.4 |

The last three are each near the noise. In one pair each, `counter` took 368 and 370 µs, `projects` 2,280 and 2,275, `hot` 497 and 498, and `edits` 2,186 and 2,165. A pair of `packages` overloaded both sides, and `cold` was not run.

## Tried and dropped

| Attempt | Outcome |
|---|---|
| Fetching 2 KB ahead of every pass that writes or reads rows, and making a request's future of 2,216 bytes in its box | Nothing, in a pair and in profiles. The samples moved from the instruction that had waited to the prefetch. |
| [Spares](trails.md) for the clients' thread | 23 and 23 µs |
| A call's record stays in one box, and is not moved | Nothing that a pair showed |
| Each envelope starts at its peer's usual size | 0.15 µs at most |
| A spare follower's entries wait up to 20 ms for another sync | 1.6 syncs for a tick in place of 2.0, and no less CPU in memory. On a disk that might be 5 µs at 4,000 events a second for each node, but the commit's own sync then carries those bytes too. |
| A spare follower's envelope waits for 512 KiB in place of 32 | Raft's thread 36 against 37 µs |
| No [tick for a late lane](where-the-time-goes.md#what-shortens-it) | 232 against 237 µs, and a median of 8.9 ms against 8.6. On crowded cores such ticks are a fifth to over half of all. A longer period buys as much for that latency. |
| Such a tick only if it spares 4 ms; 9,000 a second | 380 against 381. The period shrank, and made up for them. |
| Direct I/O for the log, in a small program on the disk | µs of CPU for a write and sync of 8, 40 and 300 KB: 114, 139 and 129, against 123, 158 and 225. That is under 1 µs an event at the peak. |

## These threads make no tail

We recorded every context switch with its stack, for 10 s at 30,000 events a second. No lock made Raft's thread, the log or the clients wait for 4 ms in all. The links waited 40 ms in all for a stream that was being written, and lanes 19 ms for their part of the buffer.

| A turn, from waking to sleep, ms | p50 | p99 | p99.9 | Longest |
|---|---|---|---|---|
| Raft | 0.18 | 1.8 | 7.6 | 22 |
| Links | 0.07 | 1.0 | 3.6 | 13 |
| Clients | 0.22 | 1.8 | 4.1 | 13 |
| Lanes | 3.7 | 24 | 60 | 84 |

The log's change to its next file took 2.4 and 4 ms on the disk, under `strace`, with three more syncs. At the peak that comes twice a second. We did not time it beside heavy compaction.

## What stands in the way

- **Wakings.** Raft, the clients, the links and the log took 43 µs at 30,000 events a second with ticks of 15 ms, and 90 at 16,000 with ticks of 3 to 6. Raft's thread wakes about five times for each tick, and each waking finds cold caches.
  And since [the period follows the load](costs-follow-load.md), **a node spends part of any saving on shorter ticks.** CPU for an event at a fixed rate thus falls by less than the code's cost does.
- **Lines of memory.** An entry's bytes are still copied over thirty times over three nodes, each time into cold memory, and fetching ahead did not help.

| Not built | µs, by the profile | Price |
|---|---|---|
| A post on a WebSocket without a future of its own | About 6 | Its checks and its errors would be written twice. |
| Lanes unpack straight into the buffer | About 2.5 | More work on the lanes, which make the tail, and a spoilt row is found after its batch |
| Frames and entries refer to the envelope | About 1.5 | A small entry or a stuck link keeps far more memory than is counted. |
| The log's thread runs Raft's turn after a sync | 1 to 3 | Raft's thread must then be woken for its timers anyway. |

## Wrong guesses

- That the samples on a store's next atomic operation were a wait that a prefetch would hide.
- That the log's change of files, or a lock, would be among the slowest 1%.
