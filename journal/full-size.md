# `tidewell` at full size

Forty million documents on three copies had never been run. **They load, and every answer was right, but 25,000 events
a second is not reached within the limits.** The first run held 10,000, and [the second](#the-second-run) 20,000.

## The first run

Commit `8148d15`, once, with default settings, on a virtual machine that ran nothing else: 32 AMD EPYC vCPUs, 125 GiB and
85 GB of free disk. The five nodes shared 12 cores and one disk. All files fitted in the page cache.

```sh
make build
scripts/sample-nodes target/measure 60 &
FULL_STAGE=25s scripts/measure full-ladder    # loads, then 25 s at each rate
FULL_SECONDS=576 scripts/measure full         # restarts the cluster
```

The long stage was 576 s and not 600, for lack of machine time. Times are in ms.

| Offered | Seconds | Completed | p50 | p99 | p99.9 | Longest | Effect p99 | Cores used | Within the limits |
|---|---|---|---|---|---|---|---|---|---|
| 5 | 25 | 5 | 3.6 | 9.4 | 9.6 | 9.6 | 19 | 0.25 | yes |
| 10,000 | 25 | 9,977 | 9.4 | 28 | 42 | 65 | 58 | 8.9 | yes |
| 15,000 | 25 | 14,996 | 19.7 | 73 | 108 | 226 | 130 | 9.7 | no |
| 20,000 | 25 | 19,968 | 40 | 225 | 549 | 788 | 358 | 10.1 | no |
| 25,000 | 576 | 23,992 | 71 | miss | miss | miss | miss | 11.1 | no |

- **At 25,000,** all 576,684 misses were 429s, and the benchmark flagged its generator as a bottleneck. Each minute
  completed 23,500 to 24,400 a second, with no trend. Among answered events, a minute's median second had a p99 of 178
  to 345 ms, and the worst second 3.5 s. No second was within 50 ms. No leader changed. A tenth of events named a new document.
- **Idle,** at the ladder's end, the stores used 1.8, 2.5 and 2.0% of a core, and the executors 0.8 and 0.7%.
  Just after loading, two stores used 8%.
- **Memory** peaked at 1.6 GB for each store and 2.0 GB for each executor, with budgets of 1 GiB for caches and buffers.
  All five together grew from 6.1 to 8.6 GB during the long stage, so it was not shown to be flat. [The causes](memory.md) were found later.
- **Disk:** 23.4 GB of state and 0.8 GB of log on each store at the end, and 77 GB in all at most.

| µs an event at 25,000 | Handlers | Sockets | Store | Compaction | Write-back | Readers | Log | All |
|---|---|---|---|---|---|---|---|---|
| Minutes 2 to 10 | 113 | 97 | 90 | 79 | 54 | 16 | 13 | 462 |

That is no less than [a twentieth of the documents](event-budget.md) had cost before the latest changes, and about 330 are needed.
Write-back cost twice what it had in small runs. The cause was not found; the suspects are its pacing, its reading back
of each new file, and its search of more files for needless tombstones. The nodes wrote 1.2 GB a second, or 50 KB an event.

## The second run

Commit `02b292e`, on a machine of the same kind, after the work on [write-back](write-back.md), [messages](per-message-costs.md)
and [busy spaces](failover.md). It ran in turn with `a2e18a2`, whose code is close to the first run's, on one data folder. Each line is a
restart, with 10 s of warm-up before each stage.

| Code | Offered | Seconds | Completed | p50 | p99 | Effect p99 | Cores used |
|---|---|---|---|---|---|---|---|
| Old, just after loading | 20,000 | 12 | 18,147 | 55 | miss | miss | 9.4 |
| New | 20,000, twice | 20 | 19,985, 20,001 | 14.7, 15.9 | 28, 30 | 53, 62 | 8.8, 9.1 |
| Old | 20,000 | 12 | 20,008 | 21 | 64 | 108 | 9.9 |
| New | 20,000 | 12 | 20,003 | 17.8 | 37 | 75 | 9.4 |
| Old | 20,000 | 12 | 20,164 | 31 | 210 | 336 | 10.4 |
| New | 20,000 | 12 | 19,972 | 18.1 | 38 | 75 | 9.5 |
| New | 25,000 | 600 | 24,933 | 36 | 425 | 716 | 10.7 |

The short stages flatter: just after a restart there is less to compact. In the long one, compaction took 0.75 of a core in the
second and third minutes and 1.9 at the end, and was still rising. A minute's median second had a p99 of 65 to 185 ms, and the worst second 4.3 s.
39,921 events missed, or 0.27%. All nodes together went from 5.3 to 5.9 GB resident, and the largest peaked at 1,274 MiB.

| µs an event at 25,000 | Handlers | Sockets | Store | Compaction | Write-back | Readers | Log | All |
|---|---|---|---|---|---|---|---|---|
| Minutes 4 to 11 | 111 | 95 | 95 | 69 | 29 | 16 | 11 | 428 |

The nodes wrote 27 KB an event, against 50. The three threads that events pass through cost what they did before, so most of the gain
is in the tail. Each `store` thread is busy for about four fifths of the time.

Loading took 782 s, and shards changed leader about 400 times. Presumably stores whose engines were full in turn passed their leaderships around,
which `edacf71` has since stopped in the simulator. That was not tried at this size.

## Loading

In the first run it took 779 s, which is 45 MB of JSON a second, against 70 for a twentieth of the data. The nodes wrote about 770 GB,
or 7 bytes for each byte of JSON on each copy, at a steady 0.8 to 1.15 GB a second and on under six cores. So the disk
was probably the limit. None of the options below made that much smaller without another cost.

**Loading disturbed the cluster.** Shards changed leader about 150 times meanwhile. Over the whole run, a leader stepped
down 62 times because no quorum answered, and once for a stuck disk. Nothing was lost, and the load's retries hid it, but
other spaces would have waited. Whether stores were [stopped by their engine](#when-compaction-is-behind) or by slow
syncs of the log was not told apart. Holding back large commits early, on every leader of a store that is behind, is the
likely cure. It was not built.

## Compaction

A cluster's runs are too short and too noisy to compare RocksDB's options, so one store's new files were kept from a
run at a twentieth of the size (`--scale 0.05`, with buffers of a twentieth) and replayed into RocksDB alone, in
memory, with all its sizes divided by 20. The trace had 1,859 MB from loading and 933 MB from about 600,000 events. That
cluster was short of CPU, so more queue rows reached files than usual. Compaction finished after each file.

"Written" is compaction's output for each byte of new files. Sizes are given times 20. CPU time is for the events.
It was taken on a busy machine, where the same options gave 16.8 and 20.6 s, so only large differences count.

| Options | Written, loading | Written, events | CPU, s | GB at the end | GB at most |
|---|---|---|---|---|---|
| First level compacted at 8 files, next level 768 MiB, each further one ten times that | 3.5 | 2.6 | 19–21 | 23.0 | 24.1 |
| **At 16 files** | 3.5 | 1.9 | 17–21 | 23.1 | 24.5 |
| That, with blocks of 16 KiB | 3.4 | 2.0 | 20 | 22.6 | 24.1 |
| That, compressing only the last level | 3.8 | 2.3 | 20 | 23.8 | 25.3 |
| At 16 files, next level 1.5 GiB | 2.9 | 2.5 | 19 | 23.2 | 25.8 |
| At 8 files, next level 3 GiB | 4.5 | 7.5 | 44 | 24.1 | 27.6 |
| At 8 files, next level 2 GiB, levels four times apart | 3.8 | 4.9 | 25 | 23.8 | 25.9 |
| At 12 files, levels 30 times apart | 3.6 | 3.5 | 49 | 23.3 | 24.4 |
| At 8 files, levels of fixed sizes | 3.9 | 3.2 | 20 | 23.2 | 24.3 |
| Universal and incremental, all compressed | 2.0 | 1.3 | 22 | 22.9 | 28.6 |

Two guesses were wrong. Hot rows do not make compaction rewrite the cold documents again and again: most are
overwritten before they reach the last level, and going by the sizes of the levels, most bytes go into merging the first level with the next. And making
that next level large enough for all hot rows made things worse, because every merge rewrites all of it.

Universal compaction writes least, but saved no CPU, and when its incremental step finds no good range it rewrites
everything at once, which needs twice the disk. Zstandard would probably save a quarter of the disk on these
documents. It was not tried.

## When compaction is behind

The engine used to wait at 24 files in the first level. Two buffers later the store's thread waited too, heartbeats
included, for as long as a merge of 3 GB takes. Now a store's leaders stop taking new work at 30 files, and the engine
waits only at 48. Entries from other stores' leaders still arrive, so a store whose disk or background threads are much
slower than its peers' can still be stopped, and then loses its leaderships.

Such a store [now stops applying](failover.md#elections-during-a-bulk-load), and goes on answering.
