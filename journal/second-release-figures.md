# The second release's figures

These were measured on 0.2.0. [Performance](../docs/performance.md) has the current ones, and says what the limits are.

## Three machines

`tidewell` with a twentieth of the documents, on three virtual machines of four cores with one `--role both` node each, and the client on
a fourth. **The targets, 25,000/s shared and 10,000/s over HTTP for ten minutes, are missed.** Times are in ms, and every answer was right.

### For ten minutes

Each row is one run, after 30 s of warm-up, on machines of its own. No higher rate has finished a run of ten minutes. At 14,000/s the nodes
used about 430 µs of CPU an event.

| Client | Offered | Completed | p50 | p99 | p99.9 | Longest | Effect p99 | Misses | Within the limits |
|---|---|---|---|---|---|---|---|---|---|
| Shared | 10,000 | 9,995 | 13 | 37 | 63 | 195 | 67 | 0 | Yes |
| Shared | 12,000 | 11,999 | 15 | 43 | 80 | 248 | 78 | 0 | Yes |
| Shared | 14,000 | 14,006 | 15 | 46 | 91 | 483 | 87 | 0 | Yes |
| HTTP | 5,000 | 5,004 | 12 | 31 | 56 | 199 | 61 | 0 | Yes |
| HTTP | 7,000 | 6,998 | 12 | 34 | 52 | 169 | 65 | 0 | Yes |
| HTTP, on an 8 GB loop device | 5,000 | 5,002 | 10 | 68 | 157 | 543 | 130 | 0 | No |

### For 15 seconds

These ran on 8 GB loop devices, and short runs flatter. Cells are p50 and p99, and an asterisk marks those outside the limits. The first three rows ran in turn on the same machines.

| | 500/s | 1,000/s | 2,000/s | 4,000/s | 8,000/s | 10,000/s | 12,000/s | 14,000/s |
|---|---|---|---|---|---|---|---|---|
| `37e8533`, HTTP | 16, 41 | 18, 59\* | 24, 80\* | 24, 49 | | | | |
| HTTP | 6, 12 | | | 9, 20 | 15, 35 | 17, 69\* | | |
| Shared, stores and executors apart | 8, 20 | | | 14, 38 | 20, 56\* | | 27, 75\* | |
| Shared | 7, 17 | | | | 12, 32 | | | 18, 44 |
| Shared, with 60,000 watchers, for 20 s | | | | | 15, 46\* | 19, 60\* | | |

Commit `76e821c`, through `scripts/machines`, with default settings and 8 GiB for each machine's nodes. The round trip was 2 to 3 ms, and the hosts had
other tenants. The machines' network runs on their own cores. Three more runs ended without figures when their 8 GB disks were nearly full, so
overload was not measured here. Another entry says [where the time goes](three-machines.md).

## One machine

These are windows of **5 to 7 s**, mostly with **two clusters side by side** on one disk: see [the method](#method).
Lists give each run, in order. Every run with a figure had every answer right. "Stalled" is [a run that did not finish](#runs-that-did-not-finish).

| What | Target | Measured | |
|---|---|---|---|
| `tidewell`, a twentieth of the documents, 12 cores | Shared 45,000/s, HTTP 30,000/s, at full size | Outside the limits at 25,000/s, the lowest rate measured | **missed** |
| Its server CPU for an event | 210 µs | At 25,000/s: shared 389, 455, 415 µs; HTTP 437, 467 µs | **missed** |
| `counter`, uniform and Zipf, 9 cores | Shared 80,000/s, HTTP 55,000/s | Outside the limits at the lowest rates measured: HTTP 45,000/s; shared 50,000/s, or 65,000/s for Zipf | **missed** |
| One event on an idle cluster of 9,000 spaces | p50 2 ms | 2.0, 1.9, 1.8, 2.0, 2.2, 2.1 ms, with a p99 of 2.6 to 4.5 ms | at the limit, and **missed** in at least two of six |
| Posts from one Node process | 20,000/s | 50,863, 53,310, 40,863/s, with 2,000 under way and a p99 of 76, 65, 85 ms | met |
| `hot`, 500 B | 10,000/s | Keeps up, with a p99 of 4.2, 4.1, 4.0 ms | met |
| `hot`, 50 KB, a few fields | 2,000/s, no wait over 250 ms | Keeps up; longest wait 22, 26, 21 ms | met |
| `hot`, 50 KB, read whole | 800/s, no wait over 250 ms | Keeps up; longest wait 65, 107 ms; stalled | met in two of three |
| 60,000 watchers beside 25,000/s, shared | p99 to update 100 ms | 127, 129 ms | **missed** at this rate |
| 70,000/s offered to `tidewell`, shared, which is about three times what it completes | At twice the load: 90% of the peak, the rest 429, p99 of the accepted 250 ms | It completed 26,614, 21,168, 22,473/s, or 147, 78, 87% of what it did at 35,000/s. The accepted had a p99 of 8.0, 10.0, 8.5 s. | **missed** |

Under that overload, 115,121, 61,997 and 94,550 posts got a 429, and 125,601, 170,890 and 148,450 missed in another way. Those include any
that the generator never sent, and all waits include the time in its queue.

Not measured for this version: `tidewell` at full size or for ten minutes, `cold`, idle CPU, failing loads, faults on loopback, and stores and executors
apart. [The first release's figures](first-release-figures.md) have them.

### Latency against load

Times are in ms, from post to commit. A dash means that misses reach that percentile. None of these was within the limits.
The rows of `37e8533`, the first release, were taken in turn with the others, on its default of three stores and two executors.

| `tidewell` | Offered | Completed | p50 | p99 | Misses | Server µs an event |
|---|---|---|---|---|---|---|
| Shared | 25,000 | 23,955, 24,150, 24,888 | 73, 46, 31 | 551, –, 136 | 0, 7,872, 0 | 389, 455, 415 |
| | 35,000 | 18,055, 27,253, 25,959 | 4,227, 598, 467 | – | 22,491, 3,750, 25,978 | 574, 372, 413 |
| | 45,000 | 18,335, 29,218, 26,255 | 4,866, 2,038, 2,603 | – | 42,286, 44,263, 50,326 | 468, 388, 434 |
| With watchers | 25,000 | 24,982, 24,812 | 41, 38 | 129, 132 | 0, 0 | 421, 432 |
| HTTP | 25,000 | 24,635, 21,894 | 74, 204 | 372, 3,193 | 0, 1,718 | 437, 467 |
| | 30,000 | 24,724, 24,674 | 293, 141 | – | 24,055, 9,366 | 458, 446 |
| | 35,000 | 22,141, 24,643 | 1,655, 1,255 | – | 53,900, 33,807 | 514, 464 |
| `37e8533`, HTTP | 20,000 | 19,952, 19,934, 19,856 | 68, 23, 30 | 349, 56, 65 | 0, 0, 0 | 477, 482, 516 |
| | 25,000 | 24,051, 25,069, 20,018 | 170, 21, 317 | –, 55, – | 6,741, 0, 10,561 | 426, 377, a store ended |

| `counter` | Offered | Completed | p50 | p99 | Misses | Server µs an event |
|---|---|---|---|---|---|---|
| Uniform, shared | 50,000 | 42,631, 46,519, 34,724 | 472, 337, 1,351 | –, 1,667, – | 16,769, 209, 39,807 | 200, 182, 250 |
| | 65,000 | 31,487, 38,787, 37,482 | 4,506, 2,595, 3,217 | – | 60,328, 29,910, 44,831 | 227, 222, 231 |
| | 80,000 | 40,913, 40,166, 42,065 | 4,211, 4,004, 3,664 | – | 139,730, 130,551, 112,737 | 211, 199, 205 |
| Uniform, HTTP | 45,000 | 38,868, 35,721, 37,640 | 671, 448, 810 | – | 6,757, 18,859, 4,705 | 225, 238, 232 |
| | 55,000 | 39,041, 43,123, 33,316 | 1,587, 998, 2,431 | –, –, 6,443 | 8,514, 13,346, 3 | 223, 202, 264 |
| Zipf, shared | 65,000 | 40,968, 56,290 | 2,061, 483 | – | 52,389, 28,537 | 210, 153 |
| | 80,000 | 35,438, 46,559 | 5,145, 2,363 | – | 210,863, 110,555 | 240, 186 |
| Zipf, HTTP | 45,000 | 45,339, 34,784 | 118, 854 | 568, – | 0, 34,953 | 183, 250 |
| | 55,000 | 43,499, 53,039 | 1,103, 108 | – | 20,385, 13,274 | 196, 162 |
| `37e8533`, uniform | 35,000 | 30,435, 35,496, 35,198 | 330, 116, 103 | –, 519, 290 | 37,075, 0, 0 | 263, 239, 243 |
| | 45,000 | 29,376, 40,413, 35,984 | 910, 310, 595 | – | 120,683, 34,504, 68,283 | 276, 215, 242 |
| `37e8533`, Zipf | 35,000 | 34,937, 35,076, 35,068 | 72, 36, 35 | 517, 135, 92 | 0, 0, 0 | 212, 226, 227 |

These runs show no gain over `37e8533` at saturation, and do not find the highest rate within the limits. They understate both versions:
with the machine to itself, the first release held 20,000 to 25,000/s of `tidewell` and 35,000/s of `counter`, and here it held neither.

### Runs that did not finish

- In the third round, Zipf `counter` (shared), `tidewell` (HTTP) and `hot` read whole each stalled at the end of a stage, and were ended after
  106, 130 and 27 s. That left no time for Zipf over HTTP or for watchers. Just before, a store of `37e8533` had ended by itself.
  The [likely cause](bugs/benchmarks-that-did-not-finish.md) is a full disk, which stopped that commit's stores.
- `cold` did not finish in the 42 s that it was given. Its burst took 3.0 and 3.8 s in two runs whose checks were not completed. The target is 1.5 s.

### Method

Commit `e879199`, in three rounds, on a virtual machine with 32 AMD EPYC vCPUs that ran nothing else. Each cluster had three nodes of both roles with default
settings, three copies and fsync. The SDK's had three stores and two executors, and shared 18 cores with Node.

```sh
make build && npm ci
bench() { target/release/tidewell-lab bench --executors 0 --duration 7s --warm-up 1s "$@"; }
service="tidewell --doc-scale 0.05 --dir data/tidewell --server-cores 0-11 --generator-cores 12-17"
nine="--server-cores 18-26 --generator-cores 27-31"
{
  bench $service --client shared --rate 20000,25000,45000,35000 --fault overload
  bench $service --rate 20000,25000,30000,35000
  bench $service --client shared --watchers 60000 --rate 20000,25000
} &
bench counter --dir data/counter $nine --client shared --rate 40000,50000,65000,80000
bench counter --dir data/counter $nine --rate 35000,45000,55000
bench counter --dir data/counter $nine --zipf --client shared --rate 40000,65000,80000
bench counter --dir data/counter $nine --zipf --rate 35000,45000,55000
wait
bench() { target/release/tidewell-lab bench --executors 0 --duration 5s --warm-up 1s "$@"; }
bench $service --rate 10000,40,40
bench hot $nine    # also with --doc-bytes 50000, and then --read-all
TIDEWELL_BINARY=target/release/tidewell taskset -c 0-17 npx tsx sdk/test/bench.ts --seconds 5
```

- **Side by side:** `tidewell` and `counter` ran at once on disjoint vCPUs, sharing the disk, memory and perhaps physical cores. `hot` ran beside `cold`.
  The idle cluster and the SDK ran alone.
- **The first rate of a list only warms the caches,** for 8 s. Later stages follow overloaded ones, and all rounds reuse one data folder.
- **The generator** had over 16,000 posts unanswered in nearly every overloaded stage, so further ones waited in it.
- **Idle latency** comes from about 200 events for each figure.
- **The host had other tenants.** The CPUs waited for it for 3 to 9 s in all in each round, but for 87 s in the first of `37e8533`.
