# A crowded fleet stayed slow after an overload

**Open.** Seen once, on eight cores, with `fleet rehearse --machines 30 --spaces 30 --rate 40,800,40,40 --doc-scale 0.002 --memory 200MiB --warm-up 8s --duration 12s`. Every answer was right.

| Stage | p50, ms | Missed, of 14,300 | Cores for each node |
|---|---|---|---|
| Before the overload | 2.1 | | 0.14 |
| The first after it | 21 | 1,738 | 0.22 to 0.23 |
| The second | 24 | 276 | 0.22 to 0.23 |

**Suspected cause.** In the 50 s after the overload, nodes said 27 times that they lagged, and shards got 175 new leaders. A node that lacks CPU hands its shards over after half a second. Here all had the same cores, so each move may have made others lag.
That was not traced, and no test shows it.
