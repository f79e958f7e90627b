# The sixth release's figures

These are the runs of 0.6.0 on one machine. [Nine machines](nine-machines.md#9-the-release-on-nine-and-on-six) has those on separate ones.

## The table

Each cell gives all three runs. Times are in ms, from post to commit. A missed event was refused or lost its connection, and a dash means that over 1% were missed. Every answer was checked and right.

| Workload | Offered a second | Seconds | Version | p50 | p99 | Effect p99 | Missed, % | CPU µs an event |
|---|---|---|---|---|---|---|---|---|
| `tidewell` | 25,000 | 20 | 0.6.0 | 10, 8, 9 | 25, 24, 19 | 45, 42, 32 | 0 | 233, 222, 226 |
| | | 20 | 0.5.0 | 15, 15, 19 | 403, 502, 148 | 617, 856, 250 | 0 | 297, 298, 329 |
| | | 10 | Baseline | 127, 194, 230 | 1,197, 2,990, 3,115 | 3,144, 5,702, 5,673 | 0 | 442, 455, 465 |
| | 40,000 | 300 | 0.6.0 | 16, 18, 20 | 63, 82, 233 | 113, 143, 298 | 0, 0, 0.2 | 197, 207, 219 |
| | 50,000 | 20 | 0.6.0 | 25, 22, 25 | 65, 39, 44 | 100, 67, 77 | 0 | 200, 184, 193 |
| | | 20 | 0.5.0 | 1,110, 875, 76 | – | – | 4, 6, 16 | 261, 232, 273 |
| `counter` | 20,000 | 10 | 0.6.0 | 11, 12, 12 | 23, 26, 22 | 45, 51, 41 | 0 | 122, 133, 129 |
| | | 10 | 0.5.0 | 13, 13, 13 | 24, 24, 23 | 45, 40, 41 | 0 | 186, 175, 181 |
| `hot` | 10,000 | 10 | 0.6.0 | 3, 5, 5 | 6, 8, 7 | | 0 | 83, 89, 90 |
| | | 10 | 0.5.0 | 5, 5, 6 | 7, 8, 9 | | 0 | 97, 96, 93 |
| `projects` | 3,000 | 10 | 0.6.0 | 12, 14, 14 | 25, 28, 27 | 40, 44, 44 | 0 | 864, 1,073, 1,027 |
| | | 10 | 0.5.0 | 13, 13, 13 | 27, 27, 29 | 44, 40, 45 | 0 | 1,099, 1,077, 1,176 |

Short runs flatter, since they end before the stores compact their files or other spaces become popular. An event of `tidewell` sends about 2.8 KB between nodes.

### Method

The versions ran [the benchmarks](../docs/benchmarks.md) in turn, on 32 virtual AMD EPYC cores with nothing else to do. Three nodes had four cores each, default settings, three copies and fsync. They shared one disk. `tidewell` had 2 million documents:

```sh
tidewell-lab bench tidewell --doc-scale 0.05 --executors 0 --client shared \
  --server-cores 0-11 --own-cores --generator-cores 16-31 --rate 40000 --duration 300s --warm-up 5s
```

The other three workloads ran at the same time as each other, each on three nodes that shared six cores.

The commits were `f48ee1a1` for 0.6.0, `a35585d0` for 0.5.0, and `feab656e` for the baseline, which is the first version that did the whole job. The baseline ran with its own generator, over HTTP, with two separate executors.

## Against the targets

| | Target | Measured | |
|---|---|---|---|
| Within the limits for five minutes | 50,000 a second | Not 40,000, in three runs. 50,000 held for 20 s in two of three. | **Missed** |
| CPU for an event, at 25,000 | 0.6 times a35585d0 | 0.76, by the medians | **Missed** |
| The p99 at 25,000 | 20 | 25, 24 and 19 | **Missed** |
| Bytes between nodes | 1.8 KB | 2.7 to 2.9 | **Missed** |
| `counter`, `hot` and `projects` | None a tenth worse | 0.71, 0.93 and 0.93 times the CPU | Met. `shapes`, idling and separate executors were not run. |

[The roofline](event-roofline.md) accounts for the CPU time.

## Five minutes at 40,000

| Run | p99 | p99.9 | Longest | Missed, of 12 million | The cluster's history |
|---|---|---|---|---|---|
| 1 | 63 | 194 | 763 | 0 | Three stalls for the disk |
| 2 | 82 | 303 | 920 | 0 | Three for the disk, and two of queues |
| 3 | 233 | Missed | | 25,211 | Three for the disk, six of queues, and four handovers |

The host withheld under 3 s of CPU time in each round. We had chosen this rate as a safe one, since 50,000 had held for half a minute, and so repeated [an earlier mistake](fourth-release-figures.md#ten-seconds-flatter).
Every run had stalls that the history puts down to the disk, and which no short run meets. The disk was not the cause: they come with the data in memory too, [when all stacks are first merged](even-merges.md).

## The final check

It ran on `f48ee1a1`. The only later change of code is the fix of the last row, which no real node's settings reach.

| Check | Result |
|---|---|
| [The independent checker](checking-0-6.md), with rolls from a35585d0 | No wrong answer, loss or stall |
| 199 scripts that reproduce earlier bugs, four of them adapted to announced changes | 197 pass. One of those could not set itself up on the busy machine, and passed alone. Two show the known waits after two faults. |
| Seven scenarios of a calm cluster, three times on eight cores of their own | All 21 pass, with no refusal. The longest waits were 65 to 78 in growing, 45 to 75 in shrinking, 53 to 56 in a repair, and 83 to 192 in a rolling restart. `cold` drained in 1.4 to 2.1 s. |
| 3,000 new seeds of `--timers` | All pass |
| 20,000 new seeds | One failed: [a short patience ended every long transfer](bugs/a-short-patience-ended-every-long-transfer.md). |
