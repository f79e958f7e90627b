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
