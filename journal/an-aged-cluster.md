# An aged cluster at full size, and a whole day

The target: with 100 million keys and outcomes on each copy, expiry under way and all pairs of spaces used, an event costs at most a tenth more than in a new cluster. **It is missed. On one node an event cost 37 to 62% more.**
[One filter for each space](one-filter-of-keys.md) and [cheaper reads](cheaper-reads.md) came later, and have newer figures.

## Method

`bench tidewell --stores 1 --executors 0 --doc-scale 0.05 --client shared --aged 100000000`, with the data in memory. Three copies of that did not fit, so it ran as **one node of four cores**.
That node had the full size of a copy: 9,000 spaces, 100 million keys with their outcomes in six periods, and both rows of all 81 million pairs. Ageing took 462 s on two cores, and added 6.3 GB to a state of 2.1.

It also led every space, where one of three would lead a third. So `--memory 3GiB` gives it the same memory for each led key as three default nodes have. It had no followers, whose work does not grow with age and would dilute the ratio.
The workload's keys are no UUIDv7s, which is the worst case. The host had a load average of about 60, and each row is one run. Every answer was right.

| `--memory`; events a second | State | µs an event | Of them on lanes | Commit p99, ms |
|---|---|---|---|---|
| 1 GiB; 10,000 | New | 270 | 216 | 45 |
| | Aged | 371 | 299 | 598, and 0.4% refused |
| 3 GiB; 10,000 | New | 211 | 165 | 44 |
| | Aged | 342 | 293 | 1.7% refused |
| 3 GiB; 8,000 | Aged, under a profiler | 275 | 226 | 42 |

Each followed a restart, so the leader's filters were still filling. The oldest period expired in an earlier run of 100 s at 5,000 a second, on two cores that other work shared. Its seconds around the expiry were no worse than the rest.

## Where the time goes

Shares of the lanes' samples in the last row. They add up to about half of the difference between the two rows before it. The rest was not found, and the host's speed varied by as much.

| Term | Share | µs an event | Floor | Why |
|---|---|---|---|---|
| Looking for a key in up to six periods | 7.7% | 17 | 5 | Each is a whole `Get`: the files' ranges, the index of a filter's parts, and 4 KB of filter from the kernel. The floor is one line of memory and a share of a system call for each. |
| Asking the leader's own filters | 3.0% | 7 | 1 | Each period's has up to six parts, and each part is a miss of the processor's cache. |
| Filling those filters | 6.3% | 14 | 0 | It ends once they are whole, or their room is gone. |
| Marks and counters | 5.7% | 13 | 5 | 0.8 reads an event, each of a compressed block. A pair's two rows take 15 B on disk, and 60 in memory. |

With 1 GiB, filters also push programs' rows out of the leader's memory, which was another 2 to 4%.

## Options

None of these was built.

| Option | Gain | Why not |
|---|---|---|
| UUIDv7 keys | The first three terms | They are what the npm package and the command send already, and need [no look](new-keys.md). The benchmark's keys may not change. |
| Size a filter's second part by how far its first got through the digests | 5 µs | It helps only while all keys fit in memory, which is an hour's worth. |
| One stored filter for all of a space's ended periods | 10 µs | A new kind of row, which splits, restores and deletions must keep exact, since a wrong "new" runs a request twice. |
| Two periods to a retention | 7 µs | The disk would peak at 1.6 days' keys in place of 1.4. |

## A whole day

At 30,000 events a second on three machines, each with a key. These figures are worked out, and were not run.

| | A day | At the peak, just before a period goes |
|---|---|---|
| Events | 2.6 billion | 3.6 billion: a period of 6 h stays for 27 more |
| Disk on each copy, at 78 B | 202 GB | **278 GB** |
| RocksDB's filters of the keys that a node leads, at 10 bits | 1.1 GB | 1.5 GB |
| The leader's own filters for those, at 2 to 4 B | 2 to 3.5 GB | They would need `--memory 64GiB`, so most spaces go without. |

So a day costs about the same CPU time as the run above: more reads of keys, and no filling. **What changes is the disk.** Filters fit in the page cache, but 278 GB of blocks do not.
A filter is wrong for one key in a hundred, and a key meets about ten runs, so every tenth post reads a block. Marks and counters are 1.2 GB, and compete with all that is written. That is between 1,000 and 9,000 reads a second on each node.
At half a millisecond each, they would stop its four lanes for between an eighth and all of their time. So calls now [wait beside the lane](waiting-for-the-disk.md).

## Left as they are

- **An event leaves 78 B, against a target of 40.** This run's invented events, which have no effects, took about 51. No layout [reaches 40](what-an-event-leaves.md), and the step to 59 needs RocksDB built with zstd.
- **Idle pairs keep their rows.** All 81 million take about 1.2 GB, if the keys took the 51 B of earlier runs. That is ten minutes of keys, and [each way to drop them](what-an-event-leaves.md#idle-pairs) loses an effect untold.
- **Write buffers do not grow with `--memory`.** Write-back and compaction were under 15 µs of an event in all the runs above, so larger buffers could gain 4% at most, and a restart replays them.
