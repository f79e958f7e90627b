# The figures of 0.4.0 and 0.5.0

The manual gave these for 0.5.0. "This version" and "now" mean 0.4.0. Twelve cores held 30,000 events a second within the limits in two runs of three, against a target of 40,000.

These [benchmarks](../docs/benchmarks.md) ran on 32 AMD EPYC vCPUs of shared hosts, with three copies and fsync. Every answer behind a figure was right.
Lists give each run. Times are in ms, from post to commit, and a dash means that misses reach that percentile.

## The main workload

```sh
tidewell-lab bench tidewell --doc-scale 0.05 --executors 0 --client shared \
  --server-cores 0-11 --generator-cores 16-31 --rate 30000 --duration 120s --warm-up 5s
```

Three versions ran in turn, each with its own generator. The baseline has only HTTP and separate executors.
**The host was unsteady:** the vCPUs waited 59, 28 and 4 s during this version's rounds, and 10, 126 and 16 s during the others'.

| Version | Offered | Seconds | Completed | p50 | p99 | CPU µs an event |
|---|---|---|---|---|---|---|
| 0.4.0, `717ea402` | 30,000 | 120 | 23,311, 29,996, 29,982 | 47, 18, 17 | –, 33, 31 | 351, 285, 276 |
| | 60,000 | 10 | 35,358, timed out | 3,281 | – | 321 |
| 0.3.0, `a2ee685b` | 15,000 | 10 | All | 8, 16, 25 | 20, 337, 696 | 643, 623, 598 |
| | 60,000 | 10 | 32,820, 27,181, 28,129 | 5,640, –, 7,737 | – | 346, 409, 407 |
| Baseline, `feab656e` | 10,000 | 10 | All | 7, 22, 12 | 152, 657, 367 | 956, 919, 976 |
| | 30,000 | 10 | 25,429, 21,649, 22,549 | 781, 2,763, 1,988 | 9,347, 10,052, 12,681 | 436, 511, 489 |

At 30,000, this version's first run missed 22% of events. The others had a p99.9 of 43 and 40, longest waits of 64 and 62, and an effect p99 of 58 and 53.
The target of 0.42 times 0.3.0's saturated CPU is **missed**. On other hosts, 0.3.0 held 15,000 for two minutes, and [an earlier commit saturated above 53,000](fourth-release-figures.md).

![p99 against load, for every stage of those rounds](fourth-release-latency.svg)

Single runs of two minutes at `68beef8f`, on other hosts:

| Offered | p50 | p99 | p99.9 | Longest | Effect p99 | Within the limits |
|---|---|---|---|---|---|---|
| 20,000 over HTTP | 11 | 22 | 28 | 51 | 39 | Yes |
| 25,000, with 60,000 watchers | 16 | 29 | 36 | 57 | 50 | Yes |
| 30,000, on a host short of CPU | 19 | 513 | 1,999 | 2,851 | 739 | No |
| 35,000 | 19 | 86 | 257 | 415 | 160 | No |
| 40,000 | 25 | 94 | 155 | 234 | 165 | No |

At 40,000, an event sent 1.9 KB between nodes (target 2) and 9.4 KB to disks (target 8, **missed**). A slower host saturated at about 37,500.

## What the fixes of 0.5.0 cost

The same command with `--rate 60000 --duration 10s`, three times in turn on a quiet host. That is an overload: every run missed 21% to 36% of events.

| Version | Completed | CPU µs an event | KB between nodes an event |
|---|---|---|---|
| 0.4.0, `2042aad2` | 47,713, 44,482, 42,693 | 244, 258, 243 | 2.2, 2.2, 2.3 |
| 0.5.0, `0d324ae2` | 36,308, 41,834, 47,898 | 263, 281, 247 | 3.2, 3.3, 3.2 |

All other figures on this page are from before those fixes.

## Other workloads

Three runs in turn with 0.3.0, of only 5 s, at `ee0b55ac`. The host was short of CPU during 0.3.0's first.

| Workload | Cores | Offered | µs an event, 0.3.0 | Now | p99, 0.3.0 | Now |
|---|---|---|---|---|---|---|
| `projects` | 12 | 4,000 | 2,497, 2,222, 2,147 | 1,237, 1,177, 1,288 | 118, 19, 13 | 15, 14, 15 |
| | 12 | 14,000 | 1,984, 1,298, 1,086 | 783, 724, 801 | – | 262, 38, 145 |
| `counter` | 6 | 20,000 | 233, 252, 264 | 220, 228, 226 | 668, 23, 39 | 16, 15, 15 |
| With separate executors | 6 | 20,000 | 218, 216, 254 | 218, 216, 207 | 36, 33, 51 | 135, 43, 48 |
| `hot` | 6 | 10,000 | 125, 121, 152 | 109, 97, 94 | 4.9, 4.9, 6.6 | 5.2, 5.2, 5.1 |

**`tenant` missed its targets in both runs of 0.4.0.** Updates had a p99 of 5,800 and 257. Over 1% of posts were missed in the first, and other spaces were 4.7 times slower in the second.
It met them in one earlier run, on 24 cores at `68beef8f`: the p99 was 24 to commit and 40 to update, and other spaces' rose 1.44 times.
There an index took 5.1 s to build, all users reconnected in 1.2 s, and a failover took 2.8 s.

`backup --follow` lowered the saturated rate by 8%, in one pair of 25 s runs on six cores at `0585dc6b`, in which only its first point had ended. Another pair, beside other work, showed 16%.

## Trouble under load

One run of each [fault](../docs/benchmarks.md#faults-and-bad-neighbours) at `0585dc6b`, with a quarter of the spaces on twelve cores, at 18,000 a second. No call failed, but [on a busy host many did](../docs/known-issues.md#delays).

| `--fault` | p99 | Longest wait | Its target |
|---|---|---|---|
| `upgrade` | 39 | 134 | 250 |
| `rolling` | 105 | 670 | 250, **missed** |
| `secret` | 507 | 1,686 | 250, **missed** |
| `neighbours` | 561 | 970 | |

At 22,500 a second on shared cores, in one run each, no call failed either. The longest waits were 900 for `upgrade` and 2,800 for `secret`, both **missed**.

Three runs of 20 to 60 s at `812a79a8`, on six cores that hold at least 16,000 a second, with a quarter of the spaces (a twentieth for `timers` and `surge`):

| `--fault` | Offered | Figure | Runs | Target |
|---|---|---|---|---|
| `timers` | 12,000 | The others' p99, from 27, 24 and 23 | 40, 36, 36 | Doubled |
| | | A million handled in, s | 64, 61, 61 | 180 |
| `neighbours` | 8,000 | p99 from 3 s on | 29, 24, 21 | 50 |
| `throttle` | 8,000 | The same | 46, 20, 23 | 50 |
| `silent`, of four nodes | 10,000 | Longest wait, s | 1.7, 1.6, 1.7 | 1.5, **missed** |
| `zone`, of nine nodes | 8,000 | The same | 2.7, 2.8, 1.8 | 1.5, **missed** |
| | | p99 from 5 s on | 168, 44, 36 | 50, **missed** |
| `surge` | 12,000 | Accepted events' p99 | 143, 295, 216 | 250, **missed** |
| | | Steady tenants' refusals | 2, 1, 0 | 0, **missed** |
| `surge`, at `c38bd879` | 15,000 | Accepted events' p99 | 1,209, 3,074, 2,226 | 250, **missed** |
| | | Steady tenants' refusals | 3, 3,839, 1,296 | 0, **missed** |

On a busy host, `neighbours` and `throttle` met their target in one run of four, and two runs of `timers` missed 2% and 4% of the others' events.
