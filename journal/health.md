# A node that lacks CPU

## The problem

One of three nodes, each on two cores, shared its cores with eight endless loops at 6,000 events a second. In 14 s the longest wait was 4 s,
3,449 events were refused, and no leadership moved. Longer runs of 0.3.0 had waits of up to 22 s.

A node reported its **strain** from the host's `/proc`, and the planner turned that into a handicap ([placement](placement.md#strain)). That failed three ways:
two crowded cores of 32 hardly show, a container's quota does not show at all, and the planner took 5 to 20 s for each leadership.

## Method

`tidewell-lab bench tidewell --scale 0.25 --doc-scale 0.02 --client shared --executors 0 --rate 10000 --fault neighbours|throttle`, on three nodes of two cores. The VM's other cores
compiled and tested throughout, at load averages of 130 to 670, and shared its disk. Without a fault the median was 8 ms in some runs and 15 in others. The rate is a guess at
three quarters of what two such nodes hold, which was not measured. The quota was imitated with SIGSTOP; no real cgroup was tried. Every answer was checked and right.

## The measure

Each lane and the Raft thread time their rounds, from when one was due until it ends, and report the longest of each 100 ms. A lane adds how long events then waited for a run.

| At 6,000 a second | Raft thread | Lanes |
|---|---|---|
| Healthy | 0–2 ms | 1–3 ms |
| Stopped for 80 ms in each 100 | 70–90 | 70–190 |
| Six loops on each core | 4–17 | 16–200 |
| Stopped likewise, and leading nothing | 2 or 80, by turns | 0 |

- The wait in the inbox alone would miss a quota, since the thread that fills the inbox stands still too. So the round itself counts.
- The node takes its median lane. One space runs on one lane, so a space that is itself the load makes no node of several lanes lag.
- **A starved node looks half healthy once it is idle.** Its timers fall in step with the quota. So getting shards back is a trial: one after a minute, another every 15 s, and half as fast after each relapse.

## Who decides

| Option | |
|---|---|
| The planner, from reported delays | Not built. Reports come seconds apart in a large cluster, and the controller may itself be the starved node. |
| Room in every envelope between copies | Not built. All traffic would pay for a rare decision. |
| The leader asks the other copies once it is slow | Built. It costs nothing while all is well. The planner only honours a limit that the node reports, and its handicaps are gone. |

A copy that has shed also stops counting as a follower that commits can rely on, so the healthy one is never the spare that gets its entries late. That was not measured by itself.

## Wrong guesses

| First rule | What happened | Now |
|---|---|---|
| Any node sheds after 0.6 s of lag. | With no fault, at 16,000, 21,000 and 25,000 a second, three shards moved in 33 s, and the p99s were 370, 263 and 791 ms. | Only a node whose lanes get under 30% of a core acts at once, and any other after 3 s. The same run had no move, and 56, 54 and 82 ms. |
| A successor must have been quick for 5 s. | A burst 4 s earlier ruled one out. The other got five shards of six, and waits reached 5.6 s. | For a starved leader it needs only a third of the delay. |
| A successor must have room, and must not have shed lately. | A starved node kept two shards for 3 s more: 5.4 s, and 1,737 refusals. In another run a healthy node had shed by mistake during the warm-up, and all went to the third: 3.2 s. | Room only ranks the successors of a starved node. A lane's share of a core is followed twice as fast, against that mistake. |
| Probation alone keeps a heavy shard from going round. | In a test of three cores wired together, it moved seven times in 50 s. | A shard that came from a lagging node stays for ten minutes. |
| A node that replays its log lags. | In a rolling restart it got no shard, and one node got all six: waits of 2.5 s. | Health counts from when the node has rejoined. |

## Results

Each figure is one run. The target is a p99 of 50 ms from 3 s after the fault on.

| Version | Neighbours: that p99, and the longest wait | Throttled |
|---|---|---|
| The first rules, at 6,000 a second on a fifth of the spaces | 1,163 ms, 1.9 s: a second node stalled and shed too | 34 ms, 0.6 s |
| The first rules | 25 ms, 1.5 s | 45 ms, 1.8 s |
| Between | 4,375 ms, 5.6 s; refusals, 5.4 s | 198 ms, 2.2 s; 463 ms, 3.2 s |
| The last that was timed | 39 ms, 0.9 s | 933 ms, 2.8 s, in a run that had 73 ms before the fault |
| The same at 7,000 a second | 384 ms, 1.0 s | 88 ms, 1.4 s |

**So the target was met in one of those four runs.** In all four, both shards left within about a second, and nothing was refused. At 7,000 with neighbours, the p99 was normal from 3 s on, and the miss came
from two slow seconds 10 s after the fault, with no move near them. Throttled, it stayed at about 85 ms, so over 1% of events still waited for the stopped node. Neither was traced.

The run of the first paragraph now had a longest wait of 0.75 s and no refusal, but 11 seconds of 14 over 50 ms. It showed one more flaw: the starved node got a shard back after 11 s. The planner had most likely
seen it idle before it heard why. It now drops such a plan, and the node declines for as long as the order can last. That change was not timed.

Of the three seconds, noticing takes 0.5 to 0.8, [warming](warm-moves.md) 0.25, and the transfer 0.2 to 0.3, since each of its steps waits for the starved node. The rest drains the backlog on nodes that are opening the spaces.

## On real machines, the cure was the illness

All of the above was tuned on loopback. On [separate machines of four cores](service-on-machines.md), every long stretch of bad seconds came with changes of leader, and `status` showed some
nodes leading nothing beside others with eight shards. Sixteen machines logged 61 handovers for lag and 4,162 batches of leases sent away in eight minutes, with no fault at all.

- **"Starved" was true of healthy nodes.** Their lanes run for 20 to 35% of the time, since replication, compaction and the network take the rest. So half a second of delay made a node give
  away all its shards, and stay on probation for one to sixteen minutes. Its takers then lagged in earnest. The whole process had 49 to 74% of its cores when it judged so.
- **A lease that is lent to another store** loses the path through one edit, and costs both of them messages.

One build with a switch for each rule ran on the same six machines and data, in this order, with a restart before each row: 25,000 events a second and 60,000 watchers for 120 s, after 40 s of warm-up.
Every answer was right. Times are in ms. The client, on four cores, reported itself as a bottleneck in each.

| Starved by the whole process's CPU | Leases stay | A node that merely lags | Relief | Changes of leader | p50 | p99 | Longest | Missed |
|---|---|---|---|---|---|---|---|---|
| Yes | Yes | keeps its shards | Off | 1 | 23 | 91 | 370 | 0 |
| Yes | Yes | has a short probation | Moves no copy | 29 | 27 | 564 | | 0.25% |
| No | No | as before | On | 12 | 30 | 88 | 235 | 0 |
| **Yes** | **Yes** | as before | On | 16 | 29 | 103 | 1,032 | 0 |
| Yes | Yes | as before | Off | 16 | 29 | 470 | 2,191 | 0 |
| No | Yes | as before | On | over 80 | 52 | missed | | 7% |

One run each cannot rank the first five: the old rules did well for as long as nothing tipped them, and the shards multiplied from row to row. The last row shows the tipping, with seven false verdicts of starvation.
On three machines at 18,000 a second for ten minutes, the old rules missed 3.4% of the events, and the first row's missed none, with a p99 of 68 ms.

The two rules that the logs had shown to be wrong were changed, and no others. A separate executor still takes a saturated node's leases. The trial's threshold was 30%, and the one that was kept is 40%,
nearer the middle between a fifth of the cores and the least that was seen here. Whether handovers for mere lag, and relief, pay on such machines is open. The first row suggests that they do not.

## The odd one out

Since 0.5.0 only a starved store hands shards over, and [only beside two quick copies](bugs/healthy-nodes-kept-giving-their-shards-away.md).

## Not solved

- The starved node still serves HTTP. A client sends each space's next request there once more before it learns of the new leader, so many rarely used spaces make a long tail.
- A separate executor has no such rule, and sheds its leases slowly.
- Each trial of a node that is still starved by neighbours costs its one shard about 3 s of long waits. No run was long enough to reach one, in the simulator either.

## The rules in 0.4.0

A store judges itself by one figure, its **delay**: how long work waits in its own queues. That shows a container's CPU limit, a busy
neighbour and a weak machine alike. It is the delay of the `raft` thread, or that of most lanes if that is more, so one busy space does not count.
A store **lags** once its delay has been 20 ms or more for 3 s, or for 0.5 s if it is **starved**: for 0.3 s its lanes have then had under 30% of a core each, and all its threads together under 40% of a core for each lane. It does not lag in the 3 s after it has taken over a shard.

| Then | What happens |
|---|---|
| Another copy has room, and a third of the delay | The store logs a warning, and hands each shard to the copy with the most room. Any but a starved store gives up one shard in 5 s at most, and only one that the copy has room for. A starved store gives up all. |
| The others lag too, or are nearly full while it is not starved | Nothing moves, and [admission](../docs/limits.md#overload) refuses the excess. |
| The shard came from a store that lagged | It stays for ten minutes, since it may be the cause, unless this store is starved. |
| It has handed shards over | It may lead one more after a minute, and another every 15 s, unless it is still slow. Each relapse doubles those times, up to sixteenfold. Before that it gets a shard only by an election, or from a node that stops, lags, is stuck or has a damaged copy. |

A separate executor that lags only sheds leases, by [the usual thresholds](placement.md#the-thresholds-in-040). A store keeps its copies, and commits do not wait for them. It also goes on serving HTTP, slowly, so a client that does not follow the hint to the leader still feels it.
