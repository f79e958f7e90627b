# The figures of the first release

These were published with `37e8533`, against its targets, and taken at `1e4e228` unless another commit is named. Each benchmark had the
machine to itself. [Performance](../docs/performance.md) has the current ones.

The number is client events a second for each server core, **within the limits**: 99% commit in 50 ms, 99% of
effects are handled in 100 ms, and no backlog grows. [Benchmarks](../docs/benchmarks.md) has the workloads and how each figure is
timed, and [the last section](#how-they-were-taken) the machine and the commands.

![p99 from post to commit against offered load](latency.svg)

## Against the targets

Lists give each run, in order. Every answer was right in every run.

| What | Target | Measured | |
|---|---|---|---|
| `tidewell`, full size, 12 cores † | 25,000/s within the limits, for 10 minutes | Within them at 20,000/s in four stages of 12 to 20 s, with a p99 of 28 to 38 ms. Offered 25,000 for 600 s, it completed 24,933/s with a p99 of 425 ms, and 0.27% missed. | **missed** |
| The same, with a twentieth of the documents | | Within them at 25,000, 25,000, 20,000/s | **missed** in one of three |
| `counter`, uniform, 9 cores | 35,000/s within the limits | 35,000, 40,000, 35,000/s. At 35,000 the p99 is 49, 31, 44 ms. | met |
| The same, Zipf | 35,000/s | 35,000, 30,000, 35,000/s. At 35,000 the p99 is 38, 65, 46 ms. | **missed** in one of three |
| One event on an idle cluster | p50 3 ms | 2.7, 2.9, 2.8 ms in 90 `counter` spaces with warm caches | met |
| The same, in `tidewell`'s 9,000 spaces | | 4.6, 4.2, 4.4 ms just after a load; at full size † 2.8 ms | **missed** in three of four |
| Idle, full size † | Under 2% of a core for each node | Stores 2.2, 1.9 and 1.8%; executors 1.4 and 1.3% | **missed** by one store |
| The same, with a twentieth of the documents | | Stores 0.7 to 1.0%, executors 0.3 to 0.5%, in three runs | met |
| `hot`, 500 B | 10,000/s | Keeps up, with a p99 of 11 ms. One run. | met |
| `hot`, 50 KB, a few fields | 2,000/s, no wait over 250 ms | Keeps up; longest event 14 ms, direct write 10 ms. One run. | met |
| `hot`, 50 KB, read whole | 800/s, no wait over 250 ms | Keeps up; longest event 56 ms, direct write 34 ms. One run. | met |
| `cold` | Drained in 3 s | 2.74, 2.78, 2.72, 2.93, 2.91, 2.48 s | met |
| Other spaces meanwhile | p99 at most doubled | About 20 ms against 10: 1.9, 1.9, 2.2, 1.9, 2.0, 1.9 times as long | at the limit, and **missed** in two of six |
| Memory meanwhile | Within [its bound](../docs/limits.md#memory) | The largest node had 1,080 MiB resident, with `--memory 1GiB`. | met |
| One event into the cold space | 250 ms | 29, 27, 21, 33, 22, 24 ms | met |
| [60,000 watchers](#watchers) | p99 to update 100 ms, at most a quarter less for each core | 45, 41, 40 ms at 17,500/s, with at most 10% less for each used core. A fourth run, on a disturbed host, had 104 ms at 15,000/s. | met in three of four, with a twentieth of the documents |
| 10 to 100 machines | 80% of the throughput for each core; the busiest at most 1.5 times the mean | 26/s for each of 100 machines, and 25 to 66 for each of 10. | **missed** |
| 1,000 machines | 500,000/s, through faults | 100,000/s, outside the limits. 26/s for each of 100 machines, and 25 to 66 for each of 10. | **missed** |

† [One data folder](full-size.md#the-second-run), at the earlier commit `02b292e`.

### Faults

Under `tidewell` on 12 cores at 20,000/s, the highest rate that every ladder held. Nothing was lost or doubled.

| Fault | Target | Measured | |
|---|---|---|---|
| A machine dies, of 4 stores and 3 executors | Its spaces commit again in 3 s | 0.61, 0.63, 0.71 s. The longest wait was 0.65, 0.68, 0.69 s. None was refused; 377, 242 and 363 posts failed and were repeated. | met |
| | p99 normal in 10 s | It was back within 10 s, but later single seconds had up to 250, 121, 89 ms. One run without a fault had 145. | **missed** |
| An executor pauses for 2 s | The lease moves, longest wait 3 s | It moved each time, and nothing was refused. The longest wait was 2.84, 2.99, 3.24 s, and p99 was normal in 4, 4, 8 s. | **missed** in one of three |
| Twice the load, for 60 s | 90% of the peak, the rest refused with 429 | Offered 40,000, it completed 36,837/s. All 188,079 misses were 429s, and the p99 of the rest was 2.4 s. One run. | met |
| | Memory flat | All nodes together, for each 10 s: 5,691, 5,689, 5,691, 5,680, 5,959, 5,990 MiB | flat but for one step of 5%; see [longer runs](../docs/limits.md#memory) |
| Loads fail for good | Every waiter fails in 2 s | 8,000 waiters in 0.54 s. One run. | met |

- The machine's death is a `kill -9`, which peers notice from refused connections. A machine that falls silent takes about a second longer to notice.
- The repair starts after 12 s and yields to events. Three copies were back 72, 80 and 64 s after the death.
- "Normal" means that no later second has a p99 above twice that before the fault, or above 50 ms if that is more. The run without a fault fails this too. The host
  disturbed the first death, whose p99 was 78 ms beforehand. [Three other runs](repair-under-load.md#the-pace) had worst seconds of 116, 64 and 55 ms.
- The generator was a bottleneck under twice the load, in two of the pauses, and in the run in which loads failed.

### Watchers

`tidewell` on 12 cores, in turn without and with 60,000 watchers on 3,000 WebSockets. These runs are of commit `810e5b5`, built without
link-time optimisation, on an idle machine of the same kind: both held 17,500/s, the highest rate tried. Times are in ms.

```sh
tidewell-lab bench tidewell --doc-scale 0.05 --watchers 60000 --rate 10000,10000,12500,15000,17500 \
  --duration 10s --warm-up 2s --server-cores 0-11 --generator-cores 16-31    # the first stage warms the caches
```

| Offered | Commit p99, without | with | Update p99 | Events for each used core, without | with |
|---|---|---|---|---|---|
| 10,000 | 26, 21, 21 | 19, 20, 21 | 22, 23, 23 | 1,459, 1,403, 1,370 | 1,410, 1,380, 1,379 |
| 12,500 | 32, 44, 42 | 50, 42, 44 | 52, 44, 46 | 1,676, 1,633, 1,570 | 1,631, 1,657, 1,574 |
| 15,000 | 66, 25, 31 | 30, 35, 26 | 34, 37, 29 | 1,885, 2,158, 2,149 | 1,932, 1,990, 2,121 |
| 17,500 | 46, 39, 46 | 41, 38, 37 | 45, 41, 40 | 2,231, 2,167, 2,100 | 2,017, 2,126, 2,156 |

One run at `8235909`, while the host was disturbed, was worse. At 10,000, 15,000 and 20,000/s its update p99 was 84, 104 and 311 ms,
its commits were outside the limits, and each used core did 17, 11 and 3% less than without watchers.

## Against the baseline

The [baseline](baseline.md) is the first version that did the whole job. These are the highest rates within the limits, in steps of 5,000.

| | Baseline | Current | Current median, for each core | Target for each core |
|---|---|---|---|---|
| `counter`, uniform | under 15,000 in each run | 35,000, 40,000, 35,000 | 3,890 | 3,890 |
| `counter`, Zipf | 15,000, 15,000, under 15,000 | 35,000, 30,000, 35,000 | 3,890 | 3,890 |
| `tidewell` | 10,000, 10,000, under 10,000 | 25,000, 25,000, 20,000 | 2,080 | 2,080 |

"Under" marks a run that missed the limits at the lowest rate that it was offered.

The journal says where an event's [CPU time](event-budget.md) and its [waits](tail-latency.md) go.

## Latency against load

Times are in ms, from post to commit.

### `counter`, uniform, 9 cores

| Offered | Completed, lowest | p50 | p99 | p99.9 | Longest | Effect p99 | Cores used, median | Within the limits |
|---|---|---|---|---|---|---|---|---|
| 30,000 | 29,994 | 18.3, 18, 16.7 | 37, 28, 25 | 59, 32, 30 | 90, 46, 41 | 77, 57, 54 | 7.0 | 3 of 3 |
| 35,000 | 34,942 | 27, 19.9, 23 | 49, 31, 44 | 62, 37, 54 | 97, 56, 77 | 99, 65, 96 | 7.4 | 3 of 3 |
| 40,000 | 39,918 | 37, 24, 34 | 262, 43, 80 | 344, 53, 120 | 451, 75, 172 | 418, 90, 162 | 7.8 | 1 of 3 |

### `counter --zipf`, 9 cores

| Offered | Completed, lowest | p50 | p99 | p99.9 | Longest | Effect p99 | Cores used, median | Within the limits |
|---|---|---|---|---|---|---|---|---|
| 30,000 | 29,980 | 17.7, 18.8, 20 | 29, 32, 36 | 33, 36, 43 | 40, 45, 56 | 53, 58, 68 | 7.1 | 3 of 3 |
| 35,000 | 34,982 | 22, 28, 27 | 38, 65, 46 | 45, 85, 55 | 55, 126, 74 | 71, 123, 87 | 7.6 | 2 of 3 |
| 40,000 | 39,982 | 30, 30, 44 | 59, 59, 102 | 76, 73, 133 | 125, 92, 186 | 112, 108, 179 | 7.8 | 0 of 3 |

### `tidewell --doc-scale 0.05`, 12 cores

| Offered | Completed, lowest | p50 | p99 | p99.9 | Longest | Effect p99 | Cores used, median | Within the limits |
|---|---|---|---|---|---|---|---|---|
| 20,000 | 19,980 | 13.6, 15.8, 17.8 | 24, 28, 32 | 33, 33, 38 | 57, 47, 52 | 48, 53, 61 | 9.2 | 3 of 3 |
| 25,000 | 24,945 | 19.4, 20, 24 | 33, 36, 70 | 38, 42, 100 | 51, 56, 132 | 62, 68, 124 | 9.5 | 2 of 3 |
| 30,000 | 29,892 | 40, 38, 58 | 115, 177, 861 | 178, 309, missed | 260, 391, missed | 174, 213, 996 | 10.7 | 0 of 3 |

## How they were taken

Commit `1e4e228`, in turn with the baseline and one benchmark at a time, on a virtual machine that ran nothing else: 32 AMD EPYC vCPUs,
125 GiB, Linux 6.18. Three stores and two executors with default settings shared loopback and one virtual disk. Each run had a new seed.

```sh
make build
export COUNTER_RATES=30000,35000,40000 TIDEWELL_RATES=20000,25000,30000,40,0,0,0,0,0 PEAK=20000
scripts/measure load load-spare
scripts/measure uniform zipf tidewell machine pause    # three rounds
scripts/measure cold hot idle overload loads no-fault cold
```

`scripts/plot-latency`, as it was at `37e8533`, draws the plot from their output.

- **The runs are short:** 10 s at each rate, rising, after 12 s of load that warms the caches, or 23 s for uniform `counter`.
  A longer run meets more compactions. `tidewell` at 20,000/s had a p99 of 47 ms over 60 s, and of 53 ms over 105 s with a store and an executor more.
- **`tidewell` is scaled down,** except where marked: all 9,000 spaces and 300,000 programs, but 2 million documents of 40 million. Its runs shared one data folder, and so did the baseline's.
- **The host had other tenants.** The machine's CPUs waited for it for 1 to 4 s in all in each three or four minutes, and for 27 s around the first death.
- **Idle latency** comes from about 400 events for each figure, at 100 and 40 a second. The 90 spaces' figures are three stages of one run, and `cold`'s of each of two, so the later ones may find their code compiled.
- **Idle CPU** takes time to settle. Its figures are from about 45 s after the last event. Until then leases lapse, and a store may use up to half a core, presumably for compaction.
