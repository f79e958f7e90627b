# Keys and outcomes by age

## The problem

Each client event leaves an idempotency key and about one and a half outcomes for a day: at the peak, 200 to 470 GB on each
copy, against 23 GB of documents. They lay in one table with a stamp in each row. To expire them, a leader read five rows for
each that it deleted, and sent the deletions through the log, the buffers and every level of RocksDB. No benchmark had run long
enough to pay for that. The aims were 60 B an event, no rewriting, and at most a tenth of slowing with 300 million random keys.

**They now take 51 B, and expire at no cost for each row. Two aims are missed: the open period is still compacted, and
300 million keys cost an estimated 50 µs an event, down from 78.**

## Method

`engine_bench` plays one copy with the real engine. Its keys and outcomes are byte for byte the store's, with UUIDs for keys and
names of ten bytes for users, and its other rows imitate `tidewell`. The old layout was a throw-away switch in it.

The disk had room for 3 GB, so the large runs are **scaled down 30 times**: 10 million keys in five periods, 72,000 documents,
34 MiB of memory, and levels and files a thirtieth of their size, by a throw-away change to `tuning.rs`. That keeps the number
of levels and the cache's share, and overstates what each file costs. The machine was a shared 32-vCPU virtual one at load averages
of 45 to 160, so only figures in one table compare. Each is one run. **No cluster was run with 300 million keys.**

## Options

None but the last was built. The estimates use 0.6 µs for each row that a compaction merges.

| Option | |
|---|---|
| No compaction: each buffer's file stays until it expires | A day at the peak is 25,000 files, and a new random key must be looked for in each. An index in memory takes gigabytes. Keys have to be merged. |
| One table, and a compaction filter that drops rows behind a replicated horizon | One look-up, but rows need stamps, old ones are rewritten all day, and an idle store frees nothing. A horizon that outlives a restore would drop young rows. |
| A column family for each period, merged in tiers | An estimated 4 µs less on each copy. But the bindings cannot add files to two families atomically, and recovery relies on the engine holding a prefix of the log. It needs a redo step of its own. |
| A ring of tables | Nothing new in snapshots. But a slot's meaning depends on the retention, so changing that could drop young keys, and lanes must agree before a slot is used again. |
| Periods inside each space's keys | 9,000 range deletions a period, and no file that can go whole. |
| **A table for each period, as a range of the one key space** | Chosen. |

A period is named by its end on the shard's age clock, so dropping it a retention later is safe whoever does it, and whatever the
retention was. A split needs nothing, and a snapshot only a list of the periods. Newer periods sort first, so one that has ended lies
outside every new file: no read of it asks the first level, and no compaction of that level takes it in.

Its files are unlinked just before the buffer that holds the expiry goes in. That is the one exception to "a crash leaves a prefix",
and to a snapshot's fixed view. It is safe because the expiry has committed. Doing it afterwards could take rows that a split's
child, whose clock may be behind, has written to the same period since.

Rows of format 1 are not copied. They are read where they lie, and the old sweep stays to delete them.

## Bytes

For each event's key and outcome, with filters and indexes.

| | Before | Now |
|---|---|---|
| In the first level, not compressed; 20 million | 111 | 89 |
| Compacted; 10 million | 79 | 51 |

A key became a digest of 128 bits, stamps went, and seqs became offsets. The digest never misses a repeat. Two keys of one space
share one with a chance below 2^-90 for each post, where the request's hash already has 2^-64. It is BLAKE3, so nobody can aim at
another user's key. 24 of the 51 bytes are that digest and that hash.

## CPU

µs for each event on one copy, over 50 s at 10,000 a second. This copy led the shards of 43% of the events.

| Stored | Layout | Reading | Applying | Write-back and compaction |
|---|---|---|---|---|
| Nothing | No keys or outcomes at all | 6.4 | 3.9 | 19.7 |
| Nothing | Before | 12.3 | 5.0 | 25.6 |
| Nothing | Periods | 11.7 | 5.1 | 24.6 |
| 10 million | Before, without its sweep | 18.9 | 5.6 | 46.0 |
| 10 million | Periods, keys and outcomes in one table | 29.5 | 5.6 | 31.7 |
| 10 million | **Periods, a table for each** | 24.3 | 5.7 | 31.1 |

For a whole event, which is one look-up and three copies, a full store adds 29 + 21 µs to an empty one. It used to add
15 + 63, and then the sweep. That is 12% of the 428 µs that an event took at 37e8533, and 24% of the target of 210.

- **Look-ups got dearer**, since five periods are asked in place of one table: 12 µs for the open one, and 7 for each other. Nearly
  all of it is misses of the processor's cache and of the block cache. With two periods to a retention it would be 14 µs less,
  and the disk would peak at 1.5 retentions in place of 1.27.
- **The open period is compacted** like any table, but its tree is a quarter as large.

## The rest of the storage layer

A profile of a store in a cluster, at 8,000 `tidewell` events a second and 115 µs of CPU for each, before the change:

| | Share | µs an event |
|---|---|---|
| The log's thread | 8.8% | 10 |
| Write-back | 7.5% | 8.6 |
| Applying to the buffer, without copying | 3.5% | 4 |
| Looking keys up | 4.5% | 5 |
| Reading outbox counters that the leader's cache had dropped | 1.6% | 2 |
| `spare-pages` | 3.6% | 4 |

No compaction fell into it. At 25,000 a second and a quarter of the size, `engine_bench` took 7.5 µs to read, 6.1 to apply and 15 in the
background. So a copy's state takes 0.7 of a core at the peak. That is 86 µs for three copies, against a roofline of 35. The profile
is flat: the largest parts are the buffer's index at 2.3 µs and Bloom filters at 1.7.

**Tried and dropped: sorting a period's keys only when it is scanned.** Applying took 5.8, 5.3, 6.7, 4.9 and 6.7 µs against 5.9, 6.5,
6.9, 5.6 and 6.3, side by side, and the background 0.5 to 0.9 more each time.

**Not built: direct I/O for the log.** A small program wrote and synced 200 times, twice. In µs of CPU for each:

| | A fresh file | A reused file | Reused, direct |
|---|---|---|---|
| 8 KB | 324, 323 | 253, 275 | 178, 279 |
| 400 KB | 500, 442 | 321, 316 | 298, 219 |

raft-engine already reuses its files once it has 512 MiB, which takes seconds at the peak. Direct I/O would then save up to 100 µs a sync, or
0.4 µs an event with a tick of 10 ms, and a follower that lags would be served from the disk. What the log costs is its number of syncs.

Nothing was deleted. The pacing of compaction is about 1% of it, and the reclaimer 0.5 µs an event. Both are there for the slowest
requests, which this machine was too busy to show.

## The simulator

Its stores now skip hours during a run, so that repeats, splits and snapshots meet several periods. At the end they skip to just before the
retention, when every row must be there, and then beyond. Counting the retention from a period's start was planted: 19 of 40 seeds
caught it, and one test of the shard. So was a snapshot that leaves out its oldest period, and 33 of 40 seeds failed.

## Wrong guesses

- That a period which has ended would cost a look-up 2 µs. It is 7.
- That a model may give a copy every third event to look up. A leader's spaces are ranges of hashes, and need a third of the filters.

## Next

- Look a whole tick's keys up at once, so that their cache misses overlap.
- Keep the latest time of a UUIDv7 key in a space's header. A later key then needs no look-up, which covers the SDK's in most spaces.

[No read for a new key](new-keys.md) tells what came of both.

## Which keys need no look

A shard's leader can mostly tell that a key is new without looking among the stored ones. A look costs some CPU, more as the store grows, and never changes an answer.
`tidewell_store_key_reads_total` counts them.

| Key | Needs no look |
|---|---|
| A UUIDv7, as the npm package and the command line send | If it was made in the last minute or later, however many keys are stored. After a change of leader, it must also be later than all that the space had by then. |
| Any other, or a UUIDv7 that misses those conditions | While [its space's filter](one-filter-of-keys.md) rules it out. A `both` node with 1 GiB has room for about 25 million keys at the best size, and for 100 million with many more looks. Spaces that find no room go on with looks. |

A new leader fills its filters in the background, with at most 51,200 keys a second for each shard on a busy lane. For up to two
retentions after a restore, a deletion or an upgrade from 0.3, a space's UUIDv7 keys count as any other.
