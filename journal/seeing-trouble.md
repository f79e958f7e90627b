# Seeing trouble

The console plotted one node, from the moment that it opened. Its list of nodes came from the control group, so it was blank just when most nodes were lost. No metric told of a slow disk, a copy that trails or a late timer.

## Where the history is kept

| Option | |
|---|---|
| In the nodes' reports, with the sum at the controller | It keeps a dead node's past. But every report grows by a histogram, at rest too, an election loses the history, and without a majority there is none. |
| The browser asks every node | Every node must be reachable from it and allow every other's origin. A thousand requests for each look. |
| The serving node asks every node | A thousand links, each of which lasts 120 s. A node's patience with its peers grows by 20 ms with each link, so a console would slow its failovers. |
| The tree of reports | Its edges lead to the controller, and a dead relay hides its branch until that is mended. |
| **Each node keeps its own, and is asked through parties** | Nothing is sent at rest, and it needs only a cached map. A node holds 180 steps of 176 B. |

Only the last was built. Its price is that a dead node's past leaves the plots, and the console says so.

The nodes, in the order of their ids, are cut into 32 parties. The first of a party that answers asks the rest. Two levels cover a thousand nodes, and need no deadline that is passed down. Candidates are tried one, two and four at a time: with a third of the nodes dead, all seven are for one party in 2,000. Its other members are then reported as not asked, so a node that is cut off dials 224 of 999.

| 100 processes on one loaded machine | Answer | Links of the asked node |
|---|---|---|
| Before | | 6 |
| The first look | 867 ms | 29 |
| The next three | 57 to 78 ms | 29 |
| 35 killed, among them two of the three stores | 4.6 s, with exactly those named | 29 |

A thousand have been run only in a unit test, where no node writes to more than 32.

Steps are matched by their age, and not by the time of day. That blurs an edge by up to 5 s, but the newest step is whole on every node, and a wrong clock shifts nothing. Histograms are added bucket by bucket, and the browser takes percentiles from the sum.

## What is measured

| | |
|---|---|
| Requests | The library's histogram takes a lock and hides its buckets, so it gave way to two atomic additions. A post is counted once, for Prometheus and the history alike. A flood's refusals were recorded as taking no time, so overload would have lowered the median: no 429 is timed now. |
| Syncs | A histogram says nothing of a sync that never ends, so a gauge gives the present wait. |
| Compaction | RocksDB's stall counters are for its memtables, which our rows skip. A stall is the time for which the engine makes leaders hold work back. Debt is read only at a scrape. With 32 MiB of memory and 540 MB of writes, waiting files rose to 30, debt to 256 MB and stalls to 3.5 s. Debt stayed 0 below 16 files, so the alert is on files. |
| Copies | The leader's own measure of lag ends at two election timeouts, and a count of entries means little when one holds a tick's writes. So it is the time since the copy last kept up, by peer. |
| Timers | Every edit copies the shard's counters, so there are three more of them and no histogram. They would miss timers that never fire, so a gauge gives the wait of the first in line. |

The cost was too small to measure. Builds without and with all this ran the main job at once on the same six cores, at 4,000 events a second each. An event took 462, 518 and 531 µs without, and 451, 518 and 529 µs with. Runs in turn gave 195 and 212 µs against 212 and 257 µs, but compilers on the machine moved even the completed rate threefold between those.

A wrong guess: that the library writes `f64::MAX` as `+Inf`. It wrote the number, which would have broken Prometheus's quantiles. The test that compares the cluster's sum with the nodes' own pages found it.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Monitoring**

| `GET` | Gives |
|---|---|
| `/readyz` | 200, or 503 with the reason: the node is stopping, has not joined, has yet to catch up and vote since its start, or has reached no store for 8 s; a thread or its disk is stuck; or a copy is recovering, is unreadable, or has known no leader for 2 s. A copy that is being moved to the node does not count. |
| `/metrics` | This node's metrics for Prometheus, each with a line of help. Scrape every node. No label names a space: for those, see [usage](../docs/usage.md). |
| `/v1/cluster` | The nodes and shards, as the control group knows them. |
| `/v1/cluster/traffic` | All nodes' [recent traffic](../docs/monitoring.md#recent-traffic), and which are `unreachable`. It works without the control group. |

**Monitoring: alerts**

| Signal | Alert when | It means |
|---|---|---|
| Its `unreported`, or a `liveness` of `unknown` | For a minute | Reports do not reach the controller. The nodes may be well. |
| Free disk | Under 30%, or 60% of a disk below 40 GiB | A [nearly full](../docs/limits.md#disk) store's shards refuse new data. |

| Metric | Alert when | It means |
|---|---|---|
| `store_copy_lag_milliseconds{peer}` | Above 10,000 | A copy on `peer` has not kept up with this leader for so long. It is down, slow or being filled. |
| `store_sync_wait_milliseconds` | Above 1,000 | A sync hangs right now. |
| `compaction_waiting_files` | Above 30 | Compaction is behind, and [writes slow down](../docs/data-folder.md#when-something-is-wrong). `compaction_debt_bytes` is the size of those files, and `compaction_claimed_bytes` the free disk that compaction needs. |
| `store_timers_late_total` | Rising for a minute | Timers or schedules are over a second late. Their mean delay is `store_timer_lateness_milliseconds_total` over `store_timers_due_total`. It leaves out the wait behind the space's other events. |
| `store_damaged_copies`, `scrub_findings_total`, `store_corrupt_folders` | Above 0 | A read, [the scrub](../docs/data-folder.md#the-scrub) or a start has found damage. The store is repaired. Check the disk, and then remove its `corrupt-N/`. |
| `scrub_passes_total` | Flat for two days | The scrub is stuck, or the store restarts before a pass ends. |
| `store_wary` | 1 for five minutes | The node wants no further shard to lead, because its [queues wait](../docs/placement.md#leaders) or its disk is slow. `store_delay_milliseconds` says which. Look for a CPU limit. |
| `control_orders_total{kind,reason}` | Rising for ten minutes | The cluster keeps moving work. [Its history](../docs/placement.md) says why. |
| `http_requests_total{status="429"}`, `store_overload_refusals_total` | Rising | [Overload](../docs/limits.md#overload). `store_strained_spaces` counts the spaces that are limited. |
| `watch_breaks_total` | Rising | Watches lose their source, and read everything again. |

`http_request_duration_seconds{route}` gives the latency of all requests but those that got 429. `thread_cpu_microseconds_total{kind}` shows where the CPU goes, and `machine_stolen_milliseconds_total` how much of it the host takes away.

Programs' HTTP requests have `outgoing_attempts_total{result}`, `outgoing_repeats_total`, `outgoing_under_way` and `outgoing_duration_seconds`. For single events and programs' logs, see [traces](../docs/traces.md).

**Monitoring: recent traffic**

Each node keeps its last 15 minutes in memory, in steps of 5 s: requests, errors, handled events, CPU time and a histogram of latencies. Requests for monitoring are left out. The node that you ask adds up those of all nodes, or gives one's with `?node=NAME`. A node that is down or has restarted takes its past with it, so each step says how many `nodes` it is the sum of.

Each node also notes its `troubles`, which the console shows as "When it was slow". A trouble lies between its `from` and `to`.

| `kind` | `worst` is | Noted from |
|---|---|---|
| `requests` | The least that the slowest 1% of its requests took, in ms. A post's wait for its result counts. | 250 |
| `event` | The longest time from an event's acceptance to its outcome, in ms. `event` has the id to [trace](../docs/traces.md). | 250 |
| `errors`, `overload` | The requests that got 429 or a 5xx, or the calls that its leaders refused, in one step | 1 |
| `timers` | How long due timers waited, in ms | 1,000 |
| `start` | 0. The node started then. | |
| `pause` | How long its process stood still, in ms | 1,000 |
| `disk` | The least that a sync took, in ms | 100 |
| `compaction` | How long writes waited for compaction in one step, in ms | 250 |
| `stolen` | The percentage of its CPU time that its host withheld | 20 |
| `cores` | The percentage of their time for which its busy threads waited for a core | 40 |
| `queue` | How long work waited for its threads, in ms | 100 |
| `leaderless`, `cut_link` | Its copies that knew no leader, or the nodes that it reached only through a third | 1 |

The answer has the 40 worst of each kind. Beyond 33 nodes, the question passes through about 32 of them, so most are judged `unreachable` from there.
