# The state engine

## The problem

A client event makes about ten writes on each of three copies: a space's header twice, a queue row and an
outbox row that are deleted milliseconds later, a document, a derived value, an outcome and an idempotency
key. 35,000 events a second are a million writes a second in all, and a store applies its share on the one
thread that also evaluates requests. The aim was well under three cores for all copies, and no stalls.

## Method

`cargo run --release -p tidewell-replica --example engine_bench` plays one copy. It preloads 4 million
documents of 500 B in 9,000 spaces, then applies 35,000 events a second in a batch each millisecond, with
spaces and documents drawn Zipf 0.99. It takes about 2,500 snapshots a second, looks up a third of the
idempotency keys, loads and scans a little, and flushes every 256 MiB, within a budget of 1 GiB. The rows
imitate the store's; they are not produced by it. CPU figures include 1.5 µs for the generator.

The machine was a 32-core AMD EPYC VM shared with other work, at load averages from 10 to 150. That moved
CPU figures by up to 70% and inflated the tails, so compare only runs made side by side. No run lasted
over five minutes: compaction of a whole day's history will cost more than is shown here.

## Three engines

Side by side, three runs of 100 s, at load averages from 30 to 110:

| | CPU per event | On the core thread | Longest batch | Events/s |
|---|---|---|---|---|
| RocksDB alone (`cff2180`) | 59, 67, 58 µs | 41, 49, 42 µs | 54, 48, 51 ms | 17,400–22,500 |
| Buffers, then RocksDB (`d9a09cb`) | 33, 31, 28 µs | 16, 15, 14 µs | 54, 14, 44 ms | 34,100–35,000 |
| Buffers, then fjall 3.1.13 (`e5be9b6`, `--features fjall`) | 28, 27, 22 µs | 15, 14, 12 µs | 1,032, 725, 1,368 ms | 34,400–35,000 |

In runs of 60 s at a load of 10 to 17, the three cost 41, 26 and 20 µs, with longest batches of 4, 20 and
262 ms. RocksDB alone kept up there, with 27 µs on the core thread: 95% of it, before any other work.

**Buffers.** The log is the source of truth, so applied writes can wait in a sorted map in memory. Rewrites
replace each other, and another thread writes what is left to RocksDB in key order, as one batch. A snapshot
is a batch number, and overwritten values are kept only while one can see them.

**fjall** passed the crash test, and the model test once that used no empty keys. We expected it to be the
slower, and it used less CPU. It lost on stalls: a batch that waits a second is an election. It also cannot
delete a range, or size one, which moving and splitting shards need. It was not measured without the buffers.

## Tuning

Each group of rows ran side by side. "Background" is CPU per event off the core thread.

| Change | CPU per event | Background | Kept |
|---|---|---|---|
| Start, 150 s | 26.4 µs | 12.6 µs | |
| A Bloom filter on memtables | 26.2 | 13.0 | Yes |
| Also no compression above the last level | 25.1 | 12.7 | For the first two levels |
| Both, with buffers of 16 MiB instead of 64 | 27.5 | 16.1 | No |
| Both, with universal compaction for all large tables | 24.3 | 11.1 | No |
| Start, 120 s; all five starved to about 30,000 events/s | 27.7 | 14.4 | |
| One iterator instead of lookups to find needless tombstones | 24.6 | 10.8 | Yes |
| That, and blocks of 16 KiB for history and 8 KiB for data | 23.9 | 9.8 | Yes |
| That, and documents in blob files | 28.9 | 14.9 | No |
| That, and universal compaction | 22.5 | 7.5 | No: 47% more disk |

We expected options for each table to matter most, and the first group shows that they hardly did. Looking
up each deleted queue row, which seemed free beside writing its tombstone, cost more than any option saved.

## Result

Three copies at once, 100 s, at a load of 130: 21.4, 21.1 and 22.1 µs an event, 12 of them on the core thread.
That is **2.3 cores for all three** at 35,000 events a second. The median batch took 0.37 ms; the tails of
that run (p99 13 ms) say more about the machine than the engine.

With 40 million documents and 4 GiB, one run of 300 s at `d9a09cb` cost 34 µs, while runs with 4 million cost
31 to 33 µs in the same minutes. It was not repeated after the last two changes.

The largest single cost in the profile was searching the buffer's tree, at 13%.

Reasoned about, not built:

- A persistent tree for the buffer. With a snapshot after nearly every batch, most writes would copy a path.
- A hash map for the buffer. Writes would be cheaper, but scans need a second, sorted index.
- Ingesting sorted files. Without its own write-ahead log, RocksDB then no longer recovers to a prefix. It was
  [built later](event-budget.md), in a form that uses no memtable at all.

The last two were built later, once the whole cluster had been profiled: see [the budget of one event](event-budget.md).

## fjall on the main workload

Commit 9e288a2 puts fjall 3.1.13 behind the later buffers, with `--features tidewell-replica/fjall`. Like RocksDB it ingests each buffer as one file, with blocks of 8 KiB, and
compacts at 16 files. It has none of RocksDB's pacing, and looks up each deleted queue row where RocksDB's side walks an iterator.

`tidewell --doc-scale 0.01` on twelve cores of a busy machine: the second of two stages of 20 s, just after loading. Each row is one run, and every answer was right. With default
memory fjall never began to compact in that time, so the other runs have `--memory 256MiB`, which also starves the caches. CPU time is in µs for each event offered, on all three copies.

| Memory; offered | Engine | Completed | Commit p99, ms | Write-back | Compaction | A store's peak, MiB | Its state, MiB |
|---|---|---|---|---|---|---|---|
| 1 GiB; 15,000 | RocksDB | 14,970 | 377 | 28 | 31 | 1,080 | 1,760 |
| | fjall | 15,006 | 70 | 45 | 0 | 1,150 | 2,810 |
| 256 MiB; 12,000 | RocksDB | 11,999; 11,402 | 239; missed | 46; 53 | 63; 49 | 390; 400 | 1,950; 1,470 |
| | fjall | 8,054; 9,548 | missed; missed | 177; 169 | 20; 17 | 620; 600 | 1,980; 1,950 |

**RocksDB stays, and this is no clear verdict on speed.** Until it has to compact, fjall does as well. With many files it fell behind, and shards changed leader, which they never did on RocksDB.
But a profile puts much of its write-back in those look-ups, so an iterator might close much of the gap. That was not tried, nor was a long run. What decides is still that fjall can neither
delete a range nor size one.

## What reading raft-engine 0.4.2 turned up

- **Replaced entries can come back.** Purging moves an idle group's entries to a second queue of files. If
  some are then replaced by fewer entries and those are cut, a restart revives the surplus. A test reproduced
  it. The log now stores each group's last appended index and drops what lies beyond. Recovery on several
  threads joins its parts in the same way, so it runs on one.
- `Engine::sync` writes an empty batch, which returns before syncing. Every write here asks for its own sync.
- The folder is not synced when the first file is created, and a restart trusts records that a killed process
  left in the page cache. Opening a data folder syncs both.
- Damage in the last file's record headers is cut off as a torn write, with all that follows. That makes an
  old disk, which only other copies can make up for, so [that cut is now refused](torn-or-damaged.md). Damage inside entries shows only when they are read.
- Its cache of the last record read is keyed by position and not by log, so a thread may read only one log.
- A failed sync panics instead of returning an error.

## How a store budgets its disk

A space may store `--space-size`, by default a fifth of its leader's disk. All its rows count, uncompressed: documents,
programs, queues, failures, and keys and outcomes until they expire. They are counted at up to 200 MiB or 200,000 rows a second, and only
once the space has written enough to be over, so it can pass the limit by an eighth and what it writes during a count.
The second copy of a direct write, which is kept until an executor has seen it, does not count.

| In a full space | |
|---|---|
| Posts, deploys, upgrades, secrets, and commits that set a document | Get 413. |
| Runs of events that were already accepted | Fail with `limit_exceeded`, and can be retried later, unless a `replyTo` has had that error. |
| Effects for it | Wait at their source. If its own undelivered effects are over the limit, and its other rows are not, it takes them, and their runs fail as above. So spaces that are full of effects for each other can be emptied. |
| Reads, deletions, removing programs, dismissing failures | Work. Each of those that deletes, and each refusal, asks for a new count, which ends the state once there is room. |

A store keeps this much of its disk free:

| For | Bytes |
|---|---|
| Compactions, which write files anew before they delete the old ones | About 7 GiB at most. With under 20 GiB free they get smaller and more frequent, run one at a time, and need about a third of what is free. While they are behind, as in a bulk load, also the size of their backlog. |
| Rows that are still in memory | Twice their size. |
| The log, and work that it has accepted | The reserve, `--disk-reserve`: by default a tenth of the disk, and at most 4 GiB. |

So rows can fill about four fifths of a small disk. With less free, a store is **nearly full**. It logs that, and within a
second all spaces with a copy on it behave as full ones, except that the refusal is a 429 and that accepted events still run. It takes in no new copy, though those that it has still catch up, and its shards move to stores that have room, if there are any.
That ends 3 s after there is room: add a store, enlarge the disk or [delete spaces](../docs/spaces.md#deleting).

A repair goes only to a store that has twice the shard's size free beyond its reserve, and a move needs four times. A copy that needs a snapshot drops its old rows, which frees their disk,
and fetches the new ones while more than half the reserve is free beyond the first two rows above (half the default one, if yours is larger). Otherwise it drops what it has fetched within about half a minute, and waits for room.

With 12 GiB or more free, the files that a compaction has deleted keep their space until new ones need as much, for up to 90 s.

A compaction can fill the disk only if its room has gone to something else: other programs' files, or a log and accepted work that outgrow the reserve. A write of the state or of the map waits up to 30 s for room. A store stops if that or another write fails, since what its disk then holds is unknown, so the operator must watch the free disk.
It loses nothing. Free or add some disk and start it: it then serves, and takes deletions even while it is nearly full.

## The log's size in 0.4.0

The state engine is flushed after five minutes, or after half of the store's [memory](../docs/limits.md#memory) in unpacked entries, at least 32 MiB and at most 256. By default that
is 256 MiB. Each store takes up to an eighth less, so that copies flush at different times. A full write buffer is flushed from half of that on. A restart replays only what came after. The log keeps one more flush's worth, up to eight for a member that lags, and up to 32 while a copy is
catching up.

The log's files are used again once they take 512 MiB, so its folder stays at 550 to 650 MiB unless more than that must be kept.
All groups share the files, so one kept log holds them all: up to about 3.5 GiB for each minute of a repair at 20,000 events a second. From about 7 GiB on,
the kept entries are copied out of the way, and sooner if they are few.
After that it goes back to 768 MiB at most.
