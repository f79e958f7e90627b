# One filter of keys for each space

## The problem

With 100 million keys an event cost [37 to 62% more](an-aged-cluster.md), against a target of 15%. The leader had a filter for each space and period, which grew by parts, at 16 to 32 bits a key. Those that found no room went without, and each of their new keys was a `Get` in up to six periods.
In an aged node's profile that was 7.4% of all samples, filling 2.2, trying reads ahead 1.1 and the filters 0.7. The roofline is one miss of the processor's cache.

## Options

Only the last was built.

| Option | |
|---|---|
| Probe RocksDB's own filters, mapped | A probe for each run and each new file, and [unsafe on a bad disk](cheaper-reads.md#not-taken). |
| A stored filter of a space's ended periods | It would shorten a new leader's first minute or two. But it is a row that restores, deletions and splits must keep exact, for good. |
| A filter that can grow by itself | Each doubling costs it a bit of each key, and it cannot forget a period. |
| **One Bloom filter for all periods, read anew when its keys have grown by half** | No new row. A key is scanned about three times in its life, at about 0.35 µs each. |

- **Its size** comes from the first 64 digests of each period, which are evenly spread. It gets 16 bits a key, or its share of the budget, and at least 3.
- **When memory is short, filters are halved,** by joining neighbouring blocks, which needs no read. So all spaces get a worse filter, rather than some none. It is wrong for one key in 300 with 16 bits, in 37 with 8, and in 6 with 4.
- **Filling is paid for in advance:** 32 rows for each read that it would have saved, and 16 for each key in an outgrown filter. A step is 512 rows. A shard takes one in 10 ms on a busy lane, and up to four otherwise. Periods that have been read count at once.
- **Expired keys** go with the next reading. A filter that is never outgrown goes with the newest period that it was begun with.

## Why no used key is taken for new

A filter that is being filled gets every key that is written, and speaks only for the periods that it has read, or that began after it. The old one is kept up until then. A failed scan drops the new one. The rest is [as before](new-keys.md#why-no-used-key-is-taken-for-new).

| Planted fault | Tests of the shard that failed |
|---|---|
| A period is trusted before it is read | 2 |
| The new filter misses what is written meanwhile; the old one does | 5; 1 |
| The oldest period is left out | 4 |
| A step skips a row | 5 |
| A failed scan counts as the end | 1 |
| Halving loses a block | 3 |
| A former tenant's keys are not read | 1 |
| UUIDv7 keys are left out | 1 |
| An edit's several keys are left out | None at first, since a later reading healed it. Now 1. |
| A space with keys begins with an empty filter | None at first. Now 1, which changes leaders within a restore. |

## Measured

`bench tidewell --stores 1 --executors 0 --doc-scale 0.05 --client shared`, new or with `--aged 100000000`, at 8,000 events a second for 60 s, during which the oldest period expires. One node shares four cores with the generator, and its data is in memory.
Builds have no LTO or profile. The later ones also have [cheaper reads](cheaper-reads.md) and other work of the same hours. Each cell is one run under a profiler, at load averages of 50 to 100, and every answer was right.

The host's speed drifts. So "by shares" takes the samples outside reads, filters and compaction as the unit, which hides whatever age adds to those.

| `--memory` | Build | New, µs | Aged, µs | Dearer | By shares | Keys read, aged | Aged p99, ms |
|---|---|---|---|---|---|---|---|
| 1 GiB | Before | 240 | 380 | 58% | 25% | 84% | 569, and 0.7% missed |
| 1 GiB | The first version | 234 | 277 | 18% | 20% | 40% | 32 |
| 3 GiB | The last | 173 | 238 | 38% | 39% | 21% | 1.6% missed |
| 3 GiB | The last, for 200 s after a restart, with 82 million keys left | 173 | 217 | 25% | | 40% in the first minute | 29 |

One node leads all keys, where each of three leads a third. So 3 GiB stands for three default nodes, and 1 GiB leaves only 4 bits a key. No three nodes were run, nor the earlier build with 3 GiB, nor any other workload.
**So the target is missed.** The rows with 3 GiB leave out compaction, which took 20 µs new, and 59 and 13 aged. In the second, all filters were filled from nothing. The first met a load average of over 150, and began with compactions still owed. A split during its ageing had also ended the leadership of half of the spaces, whose filters started empty.
The first version rounded those bits down. The last was not run with 1 GiB, and another run with 3 GiB was lost when the machine ran out of memory.

**Thirty minutes at 50,000 a second, at a sixteenth of the size.** One node with 64 MiB and 189 spaces took 1.8 million events, which is a default node's 30 million keys. Both builds ran at once on the same cores, which they filled.

| | Keys read in the last half minute | CPU in the last minute, over the second half minute | Missed |
|---|---|---|---|
| Before | 43% | +15% | 0.14% |
| Now | 4.4% | +9% | None |

**What it costs.** In a new cluster the readings take 0.9 to 1.2% of all samples, while asking takes 0.4 to 0.7 against 0.6. It reads 0.65% of its keys, against 0.46. And those scans can wait for the disk on a lane, as a new leader's always could.

## What stands in the way

- **A new leader starts with nothing.** One node that restarted with 82 million keys spent 8.6% on filling and 6.5% on reads after 80 s at 8,000 a second, with one step in 10 ms. That is no better than before. All its keys are about 30 s of CPU.
- **All other reads are dearer in a large state.** In the first row with 3 GiB, as shares of that unit, marks and counters took 16% against 7, documents 15 against 4, and programs 9 against none. They lie under five runs whose filters outgrow the cache, and ageing had pushed the programs out of the leader's memory.
- **A day's keys do not fit** in the default memory, even at 3 bits. Most spaces then read each period, as before.

## Wrong guesses

- That filling would keep up with the benchmark's ageing at one step in 10 ms. A node had only eight pairs of shard and lane, and an idle lane seldom ticks.
- That two clusters on four cores would show what a cheaper read gains. Both were overloaded, and a small program showed it in 15 s.
