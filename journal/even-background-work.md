# Even background work

## The problem

At 40,000 events a second on twelve idle cores, `d67c1f73` had a p99 of about 42 ms in most seconds. Every 30 to 40 s it had 5 to 10 seconds of about 1,000 ms.
**At half that size the episodes are gone, and an event costs about 11 µs less. Disks still get 8.6 to 9.9 KB an event, against an aim of 8.
These runs did not include the full size, separate machines or 40 million documents.**

The pace below followed past costs, and [was later replaced](even-merges.md).

## Method

Three nodes with `--memory 512MiB` shared six vCPUs, with `tidewell --scale 0.5` and shared connections. A script read each thread's `schedstat`, and the
disk's counters, once a second. The VM's other cores were overloaded, its disk was shared, and its host took up to a tenth of the time. Builds had no LTO.

## The causes

1. **Compaction ended at full speed.** Its rests shrank from 16 files in the first level to 24. But one compaction of that level outlasts those files, so each one
   sprinted, on all nodes at once. With write-back it went from 0.5 cores to 1.7, no core was idle, and the p99 went from 50 ms to seconds.
2. **A second compaction merged the first level with itself,** while the level below was busy. We saw one such file of 269 MB.
3. **New files got fresh pages.** The kernel's time was 100 to 125% of a core while the folders grew, and 80 to 100 while old files shrank as fast.
   The VM reports free pages to its host, which we take for the reason. Then deleted files were discarded at 900 MB a second.
4. **Crowding fed itself.** A lane that lost its core in a load took that for a slow disk, and sent its loads to other threads. Those went from 3% of a core to 29.

## What was built

- **One steady share.** Write-back and compaction together get 1.15 times what a byte has cost them, times the present rate of bytes, and at least 0.4 cores.
  Write-back goes at the pace that ends it in time, and compaction gets the rest. Only one compaction runs while one core is enough.
  The first level nearly fills again during an even compaction, so hurrying begins at 1.75 times its fill. Beginning at 21 files still gave bursts of 2.6 times the need in a model.
- **Deleted files shrink as new ones grow,** or after 90 s.
- **A load is slow only if its thread slept.**
- **A small row is a [delta](packed-entries.md) only while its base is likely to be in the write buffers.** RocksDB's own code was 16% of the Raft threads' samples,
  before the kernel's part. A row of 370 bytes now stays a base for 2,200 of its lane's writes, and one of 10 KB for 60,000.

## Results

Each row is one run of 68 to 80 s at 18,000 a second. Every answer was right. The first had `--doc-scale 0.03`. The others had 0.02, levels of half the size, and the
crowded period from half the busy cores, to match the half size. **So the first row is no exact control.**

| Code | µs an event | Compaction | KB to disks | p50, ms | p99 | The worst second's p99 |
|---|---|---|---|---|---|---|
| Before | 275 | 23 | 12.5 | 22 | 377, and 1,783 missed | 2,730 |
| The first three changes, hurrying from 21 files, beside other work on those cores | 254 | 14 | 8.6 | 25 | 187 | 1,594 |
| The first three, with extra ticks half of the time | 276 | 25 | 9.9 | 23 | 140 | 684 |
| The first three, with extra ticks | 274 | 19 | 8.7 | 25 | 109 | 268 |
| The first three; the fourth and extra ticks each half of the time | 236 | 20 | 9.3 | 17 | 49 | 88 |

Five more runs failed. In one, compilers shared the cores, and 6% of the events were missed. In one, other work held syncs for up to a second. In two, of which one had the
old pacing, a bug had nodes hand over all their shards. In the last, the host took a tenth of the time, and 14% of the events were missed.

The fourth change was switched every 2 s within the last row's run. The first two were not measured apart. With the third, readers stayed at 3 to 7% of a core.

| Small rows' bases | Lanes, % of a core | Raft threads | The seconds' median p50, ms | And p99 |
|---|---|---|---|---|
| Up to a minute old | 236 | 61 | 19.6 | 36.9 |
| **Recent** | 228 | 48 | 16.7 | 31.7 |

That run sent 1,733 bytes an event between nodes, against about 1,700 in the three before it.

## What it costs

- The first level holds up to 28 files in the usual course, and leaders pause at 40 in place of 30. Their filters were 1% of all CPU time.
- With 12 GiB or more free, a store holds up to 4 GiB of deleted files for up to 90 s.
- A small load makes one more system call.

## Tried and dropped

**Extra ticks for late lanes.** At a period of 15 ms, a proposal waited 6 ms for its tick at the median, but a tenth waited 15 or more: their lanes had just missed one.
So a late lane was let finish its round, and got a tick of its own. Switched every 4 s, the quartiles of the seconds' p99 were 23, 34 and 51 ms with it, and 27, 35 and 47 without.
It cost 3% more CPU time. Nodes had two lanes, and it may do more with four.

**Other scheduling,** switched every 2 s. Lanes waited for a core for 124% of one core's time as built, 114 with background threads under `SCHED_IDLE`, 133 with those under
`SCHED_BATCH`, and 132 with slices of 0.7 ms for lanes. A thread cannot leave `SCHED_IDLE` without privileges, so a neighbour could starve it.

## What is left

- The floor: an event waits up to a period, and a second one if its lane is late.
- LZ4 was a quarter of compaction in one profile. [Compressing new files](buffers-by-lane.md) would about reach 8 KB, but CPU time is the scarcer.
- A new file is still read back from the disk.

## Wrong guesses

- That a lower priority and rests already kept compaction out of the way. The rests only put its work off.
- That late lanes, being so plain in the waits, could be cured with a gain.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Copying a shard: a slow disk**

A store that waits for its own disk has not failed. It keeps its votes and its leaderships, and a copy that it is making goes on where it was.

| When | The store |
|---|---|
| Compactions keep up | Spreads them evenly, and lets them run only while no other thread wants the core. They take at least a tenth of a core. |
| Two batches of new files wait for them | Compacts at full speed, and slows writes the more, the longer that lasts. Shards that it only follows wait first. |
| Its memory for writes is full, and the disk has done nothing for 4.5 s; or it has taken no new work for 30 s | Hands its leaderships over. |
| The disk has done nothing, or has had no room, for 30 s | Gives up the copies that it is making, and begins them again later. |

A batch is 16 files, or an eighth of the free disk if that is less.
