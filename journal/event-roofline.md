# What is left to an event's roofline

A saturated `tidewell` event was to cost 160 µs, against a [roofline](three-machines.md#the-roofline-term-by-term) of 100. After [the seven steps](the-steps-together.md) its threads took
210 on twelve quiet cores. With later features it took 220 and 226 on six cores of a busy machine, and with [trails](trails.md) 183 and 198, in runs too short for much compaction. **So the target is missed by about 40 µs.** This entry says where they are, and [where they are at 0.6.0](#the-distance-at-060).

## Against a35585d0

`f1aefe29` and `a35585d0` ran in turn, three times each, on a machine that ran nothing else. Three nodes had four cores each, with `--doc-scale 0.05` and stages of 35 s. The old build's generator was marked as out of connections in every stage.

| Offered | Build | Completed | µs an event | Commit p99 | Effect p99 |
|---|---|---|---|---|---|
| 25,000 | Old | | 383, 314, 305 | Missed, 1,331, 1,210 | |
| | New | All | 223, 195, 217 | 26, 25, 21 | 44, 42, 35 |
| 50,000 | Old | 36,333, 31,807, 41,440 | 280, 353, 278 | | |
| | New | 49,240, 49,962, 49,998 | 206, 178, 178 | Missed, 80, 56 | Missed, 135, 95 |

At 50,000 the lanes took 110 µs, compaction 16, clients, Raft and write-back 13 each, the log 6 and the links 4. An event sent 2,670 B between nodes.

## After releases, feeds, traces and the other features

`ebe86a06` and `010f7265` ran in turn in the same way, with stages of 30 s and none of those features in use. Every answer was right. **An event now takes 5 to 8% more CPU, where the features were allowed 2.**

| Offered | Build | µs an event | Commit p99 | Effect p99 |
|---|---|---|---|---|
| 25,000 | Before | 218, 214, 219 | 19, 18, 17 | 32, 32, 29 |
| | After | 233, 227, 229 | 18, 16, 19 | 32, 28, 32 |
| 50,000 | Before | 187, 178, 177 | 57, 392, 50 | 95, 569, 86 |
| | After | 188, 192, 236 | 43, 86, missed | 77, 131, missed |

The last run missed 7.5% of its events. Its host withheld 15 s of CPU time, against 4 at most in the others.
[The usual suspects are cleared](a-dearer-event.md): the features' own functions take 1%, and the rest is not explained.

## The distance at 0.6.0

**An event takes about 230 µs at 25,000 a second, against an aim of about 180 there and a roofline of 100.** 50,000 a second held within the limits in one run of three, for 30 s. An event sends 2.7 KB between nodes, against an aim of 1.8.

This is one flat profile of `fccc41ce`, built as releases are, on three nodes of four cores at 25,000 events a second, [beside another cluster](a-dearer-event.md#method). It has 15 s, and about 140,000 samples. Sampling and that hour's host added about 7%.
Functions are sorted into terms by their names, and what was inlined goes with its caller. At this rate rounds are shorter than in the saturated [table further down](#term-by-term), so each event finds colder caches.

| Term | Roofline | Found, µs | Of which |
|---|---|---|---|
| Sandbox | 25 | 46 | The guest 26; restoring and resetting memory 9; values to and from text 5; calls and finding the code 6 |
| Scheduler and rules | 20 | 64 | The remainder of the lanes, in hundreds of functions. The largest has 3. |
| Fetching their data ahead | 0 | 6 | |
| Copying, the allocator and the kernel on lanes | 0 | 27 | Copying and comparing 12; the allocator 4; the kernel 11 |
| Reads of RocksDB | 0 | 15 | On lanes 11, of which filters have 3; the readers' threads 4 |
| Client I/O, and TLS between nodes | 10 | 27 | Clients 19, of which the kernel has 3; links 8, of which it has 4 |
| Replication | 10 | 39 | Pending writes and packing 3; Raft's thread 26, of which the kernel has 8 and copying 4; the log 9 |
| Three copies of state | 35 | 24 | Indexing 7; write-back 17. The run ended before compaction, which adds 13 to 16. |
| **All** | **100** | **248** | |

Half of the distance is around the scheduler and the rules, and a fifth in replication. With call stacks, no caller of `memcpy`, the allocator or a B-tree has over 0.7% of the node, so we found no local change that a timing could show.

### What was planned for the path, and what is built

| Step | |
|---|---|
| Builds guided by a profile | [Built](build-flags.md) |
| One pass: one table of spaces and programs, one record for an event from post to answer, and one batch for each space and round | **Not built.** The code is [in parts](parts-of-the-rules.md), rules [run in place](rules-in-place.md), and a late lane keeps its visits. But an event still passes the same stages, with [about half](the-leaders-share.md) of the 48 look-ups by name, where 5 would do. This is the step that bears on the largest term. |
| Followers that apply late and in bulk | [Built, and removed](followers-apply.md): no gain |
| Followers that take the leader's files | **Not built.** That trade-off is settled only on paper. |
| A key and its outcome in one row; no rows for idle pairs | **[Not built](what-an-event-leaves.md).** A model of each showed too little gain, or a weaker promise. |
| Deltas, on the link alone | **Not built.** They are the only known way to 1.8 KB, and [cost CPU](costs-follow-load.md#what-is-still-missed). |
| Effects, receipts and updates that gather for each node | [Built](costs-follow-load.md) |
| No read of the disk on a lane | Built for loads and for a call's first rows. [Rare reads remain](waiting-for-the-disk.md#what-still-reads-the-disk-on-a-lane). |
| Rounds by the tick, or sealing at once | [Both built](costs-follow-load.md#by-the-tick-or-at-once). The tick stays. |

So the aims for CPU and bytes are missed with steps still untried, and not because the design is exhausted.

## Method

The threads' times are the medians of three saturated runs at `74f1c443`, except that the lanes are taken as 125 µs. With trails they took 118 and 126, saturated on six cores.
The lanes are divided by one profile of 35,000 samples with call stacks, in which a library's time goes to its caller. It is of three nodes on six cores at 16,000 events a second,
so short of saturation, with trails and spares, without LTO, and before effects ran within visits. The other threads' shares are from a flat profile of a like run.

A client's event is 1.4 handlers and 1.2 derived values, and about 11 rows on each of three copies. The roofline's terms are estimates for warm caches and a core of one's own.

## Term by term

| Term | Roofline | Found, µs | Of which |
|---|---|---|---|
| Sandbox | 25 | 35 | The guest 17; calls, jobs and wasmtime 8; values to and from text 5; restoring and resetting memory 5 |
| Scheduler and rules | 20 | 45 | Jobs and queues 8; the cache 3; the journal and the wave 3; the feed, graph and the rest of the executor 7; the leader's rules, edits, effects and admission 24 |
| Fetching their data ahead | 0 | 10 | Trails, which replace longer waits |
| The allocator, the lane's loop and the kernel on lanes | 0 | 15 | About 5 each |
| Reads of RocksDB on lanes | 0 | 4 | A tenth of events name a document that is not cached. The roofline left that out. |
| Client I/O, and TLS between nodes | 10 | 17 | A fifth is the kernel. [Rounds](rounds.md#what-is-left-in-the-sockets-threads) divides the rest. |
| Replication | 10 | 33 | Pending writes and packing on lanes 7; the Raft thread 21, of which a fifth is the kernel and a tenth copying; the log and all other threads 5 |
| Three copies of state | 35 | 39 | Indexing the write buffer on lanes 9; write-back 17; compaction 13 |
| **All** | **100** | **198** | |

State is at its roofline, and the sandbox and client I/O are 10 and 7 µs above. The distance is 50 µs around the scheduler and the rules, and 23 in replication.

## What the later features cost

They were allowed 2% of the main job together. **Their own functions take 0.9%,** with all that those call. That is from one profile of 30,214 samples with call stacks, of three nodes
on six cores at 10,000 events a second, with a quarter of the spaces and no LTO. It misses what was inlined, the copying of their [bytes](usage.md#cost), and most folds of usage, which come later.

| Feature | Samples | Share, % |
|---|---|---|
| Usage | 213 | 0.70 |
| Causes | 47 | 0.16 |
| Confinement | 13 | 0.04 |
| Schedules and webhooks | 0 | 0 |

## Why the lanes stay above

| Cause | Evidence | About |
|---|---|---|
| Waiting for data | A first touch takes 310 ns here, and 25 to 40 even when prefetched. With trails, a third of the samples still fall on single hot instructions. | 40 µs, with the trails' own |
| Waiting for code | A lane's samples lie on 850 pages, apart from the guest's. Linking the hot functions side by side saved 4 and 6% of the lanes. | 6 µs or more |
| The kernel | Interrupts, switching, and clearing new pages | 6 µs |
| Work that the roofline did not count | Jobs, footprints, read sets, feeds, headers, usage and admission, each of which passes a few more times over the event. Outside trails, the buffer and the reset, no function has 1.5%. The same runs also [take 1.7 times as long](cost-of-a-run.md#what-is-left) when the machine is busy. | The rest |

The VM has no hardware counters, so the first two are inferences.

## What could still be had

None of these is built. Only the first is measured, and [gains have not added up](the-steps-together.md#wrong-guesses) before.

| Change | µs | Price |
|---|---|---|
| Linking by a profile | 9 to 13 | A release needs two links with a running cluster between them |
| Visits also while a lane is saturated. There, under half of them run at once, and the other events may get queue rows and waiters. | Up to 10 | Admission would have to release calls one space at a time |
| Followers unpack and parse an entry once, on its lane | About 5 | Deltas inside the engine |
| One table of spaces and programs for leader and holder, where there are at least six and two | About 5 | Ties the two crates together |
| Keys and outcomes in one row | About 3 | A repeated key needs a second look-up |

Together they would come to about 165. No single change that we know of closes the gap. The second is doubtful: when 78% of visits ran at once in place of 36, the lanes took the same time.

Near the peak, the tail depends less on this mean than on [the busiest lane's share of a core](a-core-for-each-lane.md).
