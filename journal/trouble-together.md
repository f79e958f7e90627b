# Long stages and trouble, on a quiet machine

Each remedy for trouble at peak was timed by its author on a crowded machine. These runs had a 32-vCPU machine with nothing else on it. Every answer was right in all that finished.

## Ten-second stages had flattered 40,000 a second

`tidewell` with a twentieth of the documents, on twelve cores:

| Commit | Offered, for | µs an event | p99, ms |
|---|---|---|---|
| `a2ee685b` | 15,000/s, 120 s | 635, 630 | 18, 18 |
| `d67c1f73` | 40,000/s, 120 s | 235 | 692 |
| `d67c1f73` | 40,000/s, 100 s | 247, 245, 255 | 792, 615, 611 |
| `c38bd879`, with a surge on other cores and the same disk at first | 40,000/s, 60 s | 248, 247, 272 | missed (1% refused), 1,662, missed (11%) |

Stages of ten seconds had given 77 to 151 ms. Most seconds have a p99 near 45 ms, and episodes of 5 to 10 s make the rest: see [even background work](even-background-work.md).
The last row has that remedy and is no better. Its first 20 s are bad in each run, and it wrote 11 KB an event to disks, against 9. That may be the loading's compaction, which is now put off into
the measured time, or the surge beside it. The two were not told apart, so the remedy's gain is not shown at full size, and a loss is not ruled out.

Three more runs of the first series gave no figure, one of 0.3.0 among them. Runs that a time limit had ended had left their data behind, and each takes about 19 GB, so the disk was probably full.

When the disk is the limit, evenness may cost throughput. Offered 32,000/s on six cores of the crowded machine, with 13 to 17 GB free, `ad43f13f` completed 6,751/s on 3.1 cores and `6ca7cb99` 12,834 on 4.6.
With data in memory and 36,000 offered they completed 32,360 at 157 µs and 32,044 at 179. Each is one pair.

## Trouble

At `812a79a8`, four scenarios at a time, each on six cores. Such a cluster holds 16,000/s within the limits and saturates at 22,000 to 26,000. [Performance](fifth-release-figures.md#trouble-under-load) has the figures.

The surge was run again at `c38bd879` and 15,000/s, beside the main job: accepted events had a p99 of 1,209, 3,074 and 2,226 ms, and 3, 3,839 and 1,296 steady requests were refused.
The rate, the neighbour and the code all differed from the first series. Since then bursts may [wait longer](surges-and-timers.md) before refusals begin, which trades the surge's p99 against refusals after a stall.

## What we got wrong

Handing shards over looked harmless, since a handover is safe. But it gave two hangs and one collapse within an hour, all where several nodes lagged at once, which the author's tests of one starved node never reached.
Ordinary simulator seeds found the hangs, and only after other changes had shifted them.
