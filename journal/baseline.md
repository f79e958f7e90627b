# The baseline

Commit `feab656ee1d23650d9b3a9a2869833f0bd55edc6`, tagged `baseline`, does the [main job](main-job.md) end to end on a
replicated cluster, before any tuning of the whole. Later versions are measured against it.

At it, all tests and the examples pass. Clippy has two complaints in `crates/node`, which the next commits fixed.
`make run` succeeded from a clean checkout on a fresh machine, in 404 s while a second checkout built beside it.

## Commands

The machine, the method and its limits are those of [the current figures](../docs/performance.md#how-they-were-taken),
with which these runs alternated. The baseline has no `scripts/measure`, so a later checkout lends it:

```sh
git worktree add ../baseline baseline
measure=$PWD/scripts/measure
cd ../baseline
make run
$measure load
COUNTER_RATES=5000,10000,15000,20000,25000 TIDEWELL_RATES=5000,10000,15000,20000 $measure counter tidewell
$measure hot cold
```

The second and third runs left out the highest rate. Each version was driven by its own `tidewell-lab`.

## Figures

Lists give each run; times are in ms, from post to commit. Every answer was right. During the second run, which includes `cold`,
the machine's CPUs waited 33 s for the host's, against under 1 s in the other two. In the third, the `tidewell` cluster
ended as it reopened its folder, for a reason that was not kept.

### `counter`, uniform, 9 cores

| Offered | Completed, lowest | p50 | p99 | p99.9 | Longest | Effect p99 | Cores used, median | Within the limits |
|---|---|---|---|---|---|---|---|---|
| 5,000 | 4,981 | 6.4, 4.5, 4.8 | 29, 8.2, 9 | 42, 10, 13.9 | 49, 11.9, 17.2 | 62, 18, 16.2 | 6.7 | 3 of 3 |
| 10,000 | 9,974 | 9.9, 7.7, 8 | 32, 79, 28 | 44, 130, 38 | 77, 164, 53 | 60, 140, 50 | 7.2 | 2 of 3 |
| 15,000 | 14,977 | 23, 31, 14 | 100, 154, 56 | 122, 197, 72 | 153, 271, 101 | 205, 279, 98 | 7.6 | 0 of 3 |
| 20,000 | 19,900 | 65, 48, 25 | 684, 154, 99 | 877, 192, 139 | 1022, 295, 186 | 990, 265, 176 | 7.8 | 0 of 3 |
| 25,000 | 24,230 | 105 | 310 | 390 | 488 | 564 | 8.2 | 0 of 1 |

### `counter --zipf`, 9 cores

| Offered | Completed, lowest | p50 | p99 | p99.9 | Longest | Effect p99 | Cores used, median | Within the limits |
|---|---|---|---|---|---|---|---|---|
| 5,000 | 4,967 | 5.2, 4.8, 4.1 | 10.5, 10, 7.7 | 15.5, 14.1, 11.9 | 19.1, 19.1, 16.2 | 21, 22, 16.6 | 6.6 | 3 of 3 |
| 10,000 | 9,965 | 7.4, 6.6, 17.9 | 17.2, 20, 48 | 23, 29, 65 | 27, 55, 79 | 32, 38, 86 | 7.0 | 3 of 3 |
| 15,000 | 14,982 | 13.6, 13.8, 11.7 | 44, 52, 48 | 61, 67, 69 | 72, 92, 94 | 81, 95, 89 | 7.4 | 2 of 3 |
| 20,000 | 19,944 | 21, 18, 32 | 74, 83, 100 | 109, 109, 148 | 142, 135, 193 | 140, 160, 189 | 7.6 | 0 of 3 |
| 25,000 | 25,401 | 41 | 218 | 257 | 301 | 382 | 7.9 | 0 of 1 |

### `tidewell --doc-scale 0.05`, 12 cores

| Offered | Completed, lowest | p50 | p99 | p99.9 | Longest | Effect p99 | Cores used, median | Within the limits |
|---|---|---|---|---|---|---|---|---|
| 5,000 | 4,987 | 4.9, 5 | 11.8, 12.2 | 14.8, 16.4 | 20, 24 | 22, 23 | 8.5 | 2 of 2 |
| 10,000 | 9,961 | 9.1, 14.3 | 27, 75 | 39, 116 | 59, 159 | 59, 133 | 9.8 | 1 of 2 |
| 15,000 | 14,976 | 22, 34 | 120, 378 | 193, 651 | 314, 718 | 206, 369 | 10.0 | 0 of 2 |
| 20,000 | 19,691 | 133 | 755 | 1554 | 2267 | 1620 | 11.1 | 0 of 1 |

### The rest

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

All was fitted into half an hour, so windows of 5 s and steps of 5,000 a second had to do. They show that both versions
are far from the targets, but hardly how far apart they are. The faults ran in pairs to save time, which leaves open how
much of their slow recovery came from the neighbour's use of the disk. And only the last lines of a failed start were kept.
