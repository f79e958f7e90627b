# Relieving busy machines

## The problem

On one-core machines that differ twofold in speed, [one saturated machine in a hundred set the p99](thousand-machines.md#bottlenecks). The planner weighed shards
in requests, and all loads under 300 a second alike, which is all that such a machine can do. A node that lags hands shards over by itself, but only within its
team, and only once its spaces already wait.

## Options

| Option | |
|---|---|
| A lower floor for loads | Not built. [It had been tried](placement.md): shards moved all the time on machines that had room. |
| Scaling all loads by the fleet's CPU time for a request | Not built. It cannot tell a slow machine from a fast one. |
| Dividing each store's weight by its machine's measured speed, and evening that out | Not built. Stores on one host all report the same busy share, so the one with least work would seem slowest, and lose more. |
| Counts are evened out as before. A machine that stands out is relieved by CPU shares. | Chosen. |

A machine's busy time is shared out among its shards by their requests, a follower's counting a quarter. That gives the price of a request on each
machine, and so how busy a move would leave both ends. Relief takes the cheapest move after which the taker neither stands out nor is worse off than the giver:
a new leader, then another team, and last a split, which isolates hot spaces. While any machine stands out, evening the counts may lift nobody above
the mean. It would otherwise undo each relief.

Loads and busy shares are averaged over 3 s for this, not 15, since the workload has other popular spaces each minute. The thresholds were reasoned, not tuned.

## Results in the planner's model

100 machines, with speeds drawn from 0.67 to 1.33, under the fleet workload's ranking at 150 events a second each. The model's costs are on purpose not those that
the planner assumes, and moves cost nothing in it. Cells are the share of requests whose leader was over 90% busy, in each of four minutes. One seed.

| `--space-rate` | Mean busy, about | Without relief | With | Changes of leader, new copies, splits |
|---|---|---|---|---|
| 50 | 0.5 | 1.5, 0, 3.7, 5.1% | 0.1, 0, 0.3, 0% | 125, 104, 1 |
| 50 | 0.6 | 7.4, 5.7, 8.1, 9.6% | 0.6, 0.4, 0.1, 0.6% | 209, 232, 31 |
| 50 | 0.7 | 21, 24, 22, 26% | 2.7, 1.2, 1.9, 1.9% | 236, 237, 48 |
| 250 | 0.5 | 3.2, 10, 10, 14% | 0.4, 1.0, 1.4, 0.9% | 269, 203, 38 |
| 250 | 0.6 | 17, 25, 21, 26% | 3.2, 3.9, 6.7, 4.6% | 387, 343, 103 |
| 250 | 0.7 | 34, 35, 40, 39% | 11, 18, 12, 10% | 360, 336, 107 |

So by the model, fewer than one request in a hundred meets a saturated leader up to a mean of 0.6, where before that failed at 0.5. A space of 250 events a second nearly fills a slow
machine by itself, so each minute begins with saturated machines. **No real machines have run this:** nodes on one host all report the same busy share.

## A budget for the fleet

Each store had a budget, but nothing bounded the fleet's sum, and a shard in use is slow for a moment after any change. Now eight may be changing, or one for 16 stores, and each keeps its turn
for 3 s afterwards. Relief goes first, the busiest machine first. Repairs take turns from the others, and wait for none. The price is that leaderships return more slowly after many stores have restarted under load.

## A full fleet

In the simulator, where moves cost time, relief [did harm in a full fleet](bugs/relief-kept-a-full-fleet-short-of-copies.md). Above a mean of 0.75 it now changes only leaders.

## What is left

- A shard's part of its machine is counted in requests. One whose handlers are far dearer than its neighbours' is underrated, until it is alone on its machine.
- Shards never merge, so hot spaces that keep wandering split them up to the limit of 32 for each store.
- The busy share is that of the cores on which the node may run. It does not show a container's CPU limit.

**Tests.** `control/tests/cluster/uneven.rs`.
