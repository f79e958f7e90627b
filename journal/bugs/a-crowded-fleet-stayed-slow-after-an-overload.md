# A crowded fleet stayed slow after an overload

Seen once, on eight cores, with `fleet rehearse --machines 30 --spaces 30 --rate 40,800,40,40 --doc-scale 0.002 --memory 200MiB --warm-up 8s --duration 12s`. Every answer was right.

| Stage | p50, ms | Missed, of 14,300 | Cores for each node |
|---|---|---|---|
| Before the overload | 2.1 | | 0.14 |
| The first after it | 21 | 1,738 | 0.22 to 0.23 |
| The second | 24 | 276 | 0.22 to 0.23 |

**Two causes.** In the 50 s after the overload, nodes said 27 times that they lagged, and shards got 175 new leaders. [That is fixed](healthy-nodes-kept-giving-their-shards-away.md).

Fifteen nodes that moved nothing still missed posts in those stages, but their overload had not ended. A generator repeats its refused posts once their stage is over, beside the next stages.
An overload of 20 s thus went on for 141 s, past the last of them. A run with more stages did not finish, on a host with a load average of 500.
In another, at about 75, the repeats took 25 s. The stage beside them missed 4%, and the six after it none. The old rules were not run in that way.
