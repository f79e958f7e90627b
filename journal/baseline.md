# The baseline

Commit `feab656ee1d23650d9b3a9a2869833f0bd55edc6`, tagged `baseline`, does the [main job](main-job.md) end to end on a
replicated cluster, before any tuning of the whole. Later versions are measured against it.

At it, all tests and the examples pass. Clippy has two complaints in `crates/node`, which the next commits fixed.
`make run` succeeded from a clean checkout on a fresh machine, in 404 s while a second checkout built beside it.

## Commands

The kind of machine and the method are those of [the first release's figures](first-release-figures.md#how-they-were-taken),
and these runs alternated with `8235909`. The baseline has no `scripts/measure`, so a later checkout lends it:

```sh
git worktree add ../baseline baseline
measure=$PWD/scripts/measure
cd ../baseline
make build
export COUNTER_WARMING=20000 COUNTER_RATES=10000,15000,20000 TIDEWELL_WARMING=10000 TIDEWELL_RATES=10000,15000
$measure load
$measure uniform zipf tidewell    # three times
```

Each version was driven by its own `tidewell-lab`, and had its `counter` data loaded afresh for each round.

## Figures

Lists give each run; times are in ms, from post to commit. Every answer was right.

### `counter`, uniform, 9 cores

| Offered | Completed, lowest | p50 | p99 | p99.9 | Longest | Effect p99 | Cores used, median | Within the limits |
|---|---|---|---|---|---|---|---|---|
| 10,000 | 9,989 | 8.3, 9.3, 6.9 | 59, 71, 33 | 92, 99, 46 | 146, 123, 57 | 112, 135, 71 | 6.9 | 1 of 3 |
| 15,000 | 14,909 | 17, 26, 18.3 | 73, 105, 138 | 110, 129, 208 | 149, 163, 300 | 133, 202, 257 | 7.4 | 0 of 3 |
| 20,000 | 19,941 | 42, 79, 28 | 162, 373, 130 | 215, 467, 177 | 290, 713, 225 | 266, 769, 225 | 7.6 | 0 of 3 |

### `counter --zipf`, 9 cores

| Offered | Completed, lowest | p50 | p99 | p99.9 | Longest | Effect p99 | Cores used, median | Within the limits |
|---|---|---|---|---|---|---|---|---|
| 10,000 | 9,973 | 6.2, 14.6, 8.4 | 45, 47, 39 | 80, 70, 71 | 112, 120, 99 | 84, 87, 71 | 6.9 | 3 of 3 |
| 15,000 | 14,996 | 13.8, 16.4, 13.8 | 83, 270, 46 | 129, 434, 61 | 152, 505, 83 | 152, 445, 87 | 7.1 | 1 of 3 |
| 20,000 | 19,988 | 35, 143, 42 | 205, 464, 250 | 289, 579, 396 | 394, 740, 483 | 345, 790, 362 | 7.6 | 0 of 3 |

### `tidewell --doc-scale 0.05`, 12 cores

| Offered | Completed, lowest | p50 | p99 | p99.9 | Longest | Effect p99 | Cores used, median | Within the limits |
|---|---|---|---|---|---|---|---|---|
| 10,000 | 9,942 | 10.1, 9.9, 9.3 | 361, 61, 66 | 564, 100, 164 | 846, 132, 233 | 644, 113, 121 | 9.1 | 0 of 3 |
| 15,000 | 14,905 | 34, 52, 47 | 331, 554, 488 | 626, 1474, 951 | 815, 1821, 1276 | 478, 1329, 747 | 10.0 | 0 of 3 |

## On a quieter machine

These alternated with `72532b2`, whose `tidewell-lab` drove both. The ladders were chosen from the runs above, and proved too low: the
baseline held their top rates. So the machine matters about as much as a step of 5,000, and only runs in turn can be compared.

### `counter`, uniform, 9 cores

| Offered | Completed, lowest | p50 | p99 | p99.9 | Longest | Effect p99 | Cores used, median | Within the limits |
|---|---|---|---|---|---|---|---|---|
| 10,000 | 9,981 | 6.3, 6.8, 6.3 | 21, 28, 16.4 | 53, 39, 22 | 79, 55, 32 | 46, 55, 33 | 7.1 | 3 of 3 |
| 15,000 | 14,923 | 10.1, 9.3, 9.4 | 46, 36, 31 | 69, 47, 42 | 103, 64, 57 | 87, 68, 61 | 7.3 | 3 of 3 |

### `tidewell --doc-scale 0.05`, 12 cores

| Offered | Completed, lowest | p50 | p99 | p99.9 | Longest | Effect p99 | Cores used, median | Within the limits |
|---|---|---|---|---|---|---|---|---|
| 5,000 | 4,990 | 4.3, 4.3, 3.8 | 9.3, 10.4, 9 | 11.6, 18.5, 17.1 | 16.2, 35, 31 | 17.4, 21, 18.4 | 8.0 | 3 of 3 |
| 10,000 | 9,952 | 7.2, 6.3, 8.8 | 24, 18.2, 39 | 38, 31, 73 | 68, 66, 119 | 55, 35, 74 | 9.2 | 3 of 3 |

## With higher ladders

These alternated with `1e4e228`, each version driven by its own `tidewell-lab`, with `COUNTER_WARMING=15000`. This host was slower than the one above.

### `counter`, uniform, 9 cores

| Offered | Completed, lowest | p50 | p99 | p99.9 | Longest | Effect p99 | Cores used, median | Within the limits |
|---|---|---|---|---|---|---|---|---|
| 15,000 | 15,056 | 12.5, 14, 14.2 | 100, 81, 94 | 138, 117, 149 | 189, 153, 205 | 188, 156, 175 | 7.5 | 0 of 3 |
| 20,000 | 19,979 | 21, 18.6, 30 | 105, 66, 122 | 149, 102, 170 | 272, 160, 220 | 191, 133, 242 | 7.6 | 0 of 3 |
| 25,000 | 24,927 | 54, 76, 118 | 234, 356, 418 | 297, 470, 527 | 409, 732, 752 | 440, 693, 838 | 8.2 | 0 of 3 |

### `counter --zipf`, 9 cores

| Offered | Completed, lowest | p50 | p99 | p99.9 | Longest | Effect p99 | Cores used, median | Within the limits |
|---|---|---|---|---|---|---|---|---|
| 15,000 | 14,934 | 11.2, 9.5, 15.1 | 49, 34, 79 | 71, 50, 115 | 89, 73, 178 | 95, 68, 142 | 7.3 | 2 of 3 |
| 20,000 | 19,954 | 21, 14, 23 | 76, 59, 106 | 106, 79, 174 | 157, 113, 226 | 145, 115, 201 | 7.5 | 0 of 3 |
| 25,000 | 24,647 | 39, 43, 52 | 202, 185, 171 | 285, 231, 228 | 389, 286, 343 | 375, 324, 326 | 7.9 | 0 of 3 |

### `tidewell --doc-scale 0.05`, 12 cores

| Offered | Completed, lowest | p50 | p99 | p99.9 | Longest | Effect p99 | Cores used, median | Within the limits |
|---|---|---|---|---|---|---|---|---|
| 10,000 | 9,958 | 6.5, 8, 11.8 | 24, 49, 81 | 41, 77, 143 | 61, 100, 193 | 47, 89, 141 | 9.6 | 2 of 3 |
| 15,000 | 15,001 | 15.8, 15.9, 25 | 80, 84, 149 | 140, 163, 237 | 199, 221, 356 | 127, 141, 214 | 10.0 | 0 of 3 |
| 20,000 | 19,891 | 52, 62, 43 | 394, 367, 408 | 1426, 587, 612 | 1820, 1117, 749 | 1493, 602, 513 | 10.6 | 0 of 3 |

## The first comparison

Before those runs, the baseline had been compared with `1e3b61f` on a machine of the same kind, with 5 s at each rate after 2 s
of warm-up, on a cluster just restarted.

| Highest rate within the limits | Baseline | `1e3b61f` |
|---|---|---|
| `counter`, uniform | 10,000, 5,000, 10,000 | 15,000, 15,000, 15,000 |
| `counter`, Zipf | 15,000, 10,000, 15,000 | 15,000, 20,000, 20,000 |
| `tidewell --doc-scale 0.05` | 10,000, 5,000, no figure | 15,000, 10,000, 10,000 |

The baseline did up to a step better then. We did not tell the method from the host. Its run without a figure ended as it reopened
its folder, probably by [a bug in the log](failover.md#a-crash-found-on-the-way) that was found later.

`1e3b61f` drained `cold` in 5.0, 5.1 and 4.5 s. At 15,000 a second, with two benchmarks on one disk, it committed again 5.5 s after a
machine's death, and a pause of 2 s made an event wait 12.4 s. [Failing over](failover.md) starts from those figures.

### The baseline's other figures

| | |
|---|---|
| Idle, 9,000 spaces | 1.6–2.0% of a core for each node |
| One event on an idle cluster | p50 4.4, 4.7 ms |
| `hot`, 500 B, once | 10,012/s, p99 18 ms, on 4.8 cores |
| `hot`, 50 KB, a few fields, once † | 2,019/s; longest event 29 ms, direct write 12 ms |
| `hot`, 50 KB, read whole, once † | 785/s of 800 offered; p99 240 ms, longest event 362 ms, direct write 26 ms |
| `cold`, three evictions in one run † | Drained in 8.4, 6.6, 6.5 s. Other spaces' p99: 3,408 → missed, 56 → 33, 11 → missed |
| `cold --single`, likewise † | 44, 52, 45 ms |

† Beside another benchmark, on other cores but the same disk.

## What we would do otherwise

The first comparison had half an hour. Its windows were so short that a filling cache or one stall decided a p99, its faults ran
in pairs on one disk, and only the last lines of a failed start were kept. The second mended those, and has faults of its own:

- The baseline's ladder began at 10,000, so five of its nine runs have no rate within the limits.
- Ten seconds are still less than a cycle of compaction. A rate that held for them and was taken as the peak for the faults did
  not hold for a minute, so "p99 normal" was judged on a cluster that has slow seconds without any fault.
- There was time for only one run with watchers, and it fell in the round that the host disturbed most.
