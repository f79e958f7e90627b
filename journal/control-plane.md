# A control plane for 1,000 machines

## The problem

At `37e8533`, 1,000 one-core machines with four nodes each never formed a cluster when they started together. One seed's accept queue
overflowed 500,000 times, and the seeds never reached each other. Started over a minute, they lost the control group at about 3,400 nodes.
The status then showed thousands of running nodes as down. The simulator had passed that fleet, because work took no time in it.

All figures below are single runs of the simulator, unless they say otherwise. They compare designs, and predict no real machine.

## A simulator that can fail

A machine is now one core with one queue. A packet costs each end 225 µs, a handshake 3 ms and a sync 250 µs. The first is half of what a
packet was measured to cost on those machines, and the others are estimates. A handshake that takes over 3 s is given up but paid for, and a link that falls a
second behind breaks. Nothing else was needed. `8d495fc` has this model with the old control plane.

| `sim --machines` | Old control plane | New |
|---|---|---|
| `1000 --separate` | No status in six minutes. The busiest machine is at 100% with 350 handshakes a second, and the mean at 0.3%. | 3,858 of 4,000 nodes up and 5,970 shards after 33 s, none called down. Stopped there, at two minutes for each simulated second. |
| `1000` | No status in five minutes | Settled after 36 s |
| `250 --separate --slowdown 3 --start-over 60s` | No status from 67 to 110 s, and then 379 of 1,000 running nodes up. Not settled five minutes after the start. | Settled after 103 s |

The third row is the second collapse at a quarter of its size, and milder: that control group came back, and the real one did not.
An idle simulated machine with four nodes is 2.5% busy, where the real ones' median was 18%, so runs with `--slowdown` are the ones to trust.

## The curve

One node on each machine, all started within 5 s. Each cell is old, then new.

| Machines | 30 | 100 | 300 | 1,000 |
|---|---|---|---|---|
| Settled after the start, s | 8, 8 | 12, 16 | 17, 22 | never, 36 |
| The busiest machine at rest, % | 5, 4 | 12, 4 | 16, 5 | –, 6 |
| The mean machine, % | 1.1, 1.0 | 1.2, 0.7 | 1.1, 0.7 | –, 0.7 |
| Settled after losing the controller's machine, s | 13, 13 | 14, 19 | 15, 10 | –, 11 |
| After half the fleet returns, s | 3, 3 | 3, 16 | 7, 28 | –, 12 |
| After power loss of all, s | 3, 3 | 3, 11 | 8, 11 | –, 11 |

So the tree has a price between 64 nodes and the size at which the old design fell. Reports come every 2 s in place of 0.5, and a new controller
plans nothing for four such intervals while any store is missing. Events do not wait for it.

## Each bottleneck

| Found | Change |
|---|---|
| Every newcomer greeted all seeds at least every 1.5 s, and the transport redialled every 250 ms. | One seed at a time, with full jitter up to 30 s. A seed tells a crowd its size, and the crowd spreads to 100 a second. The backoff is in the member now, so the simulator runs it. |
| With 256 handshakes open, a node dropped the oldest, which was the nearest to done. | Strangers take turns, 100 a second, and one that would wait over a second is refused at once. A machine that the node has itself dialled is no stranger, which covers founders and group members with no list of them. |
| A new controller got a handshake from every node, missed its heartbeats, and was replaced. | The tree. A change of controller costs about a dozen handshakes. |
| Orders went straight to each leader, which is a link to every store. | They return along the report's path. |
| A busy store probed up to 32 silent executors five times a second, and overload makes them silent. | Two of the silent ones a round. This was found by reading, and not measured alone. |
| A store could move 32 empty shards at once, each to three new peers with ten heartbeats a second. A few machines stayed saturated for a minute. | A move costs its leader one unit for each newcomer, as a heavy one always did. `100 --separate --slowdown 4` settled in 41 s, from 105 s. |

My first guess for that last storm was the probes. Costs by kind of message showed Raft's at three to ten times theirs.

From 200 machines on, the control group's five hold no shards. At 100 that would give up a twentieth of the fleet to spare a machine that is 4% busy.

What still grows: every node holds the whole map, and a round of the planner takes 25 ms of CPU with 6,144 shards, in the dev profile.
Rounds and reports become rarer as the fleet grows, so their share of the controller is bounded, and repairs begin later.

## The shape of the tree

| Option | |
|---|---|
| The controller gives each node its relay, as it did for the map | Not kept. A new controller must first hear from everyone, which is the storm. |
| A node takes eight children and refers the rest downwards | Not built. Orphans can form cycles, so it needs paths, and its depth follows its history. |
| By rank in the map | Not built. Each node that joins or retires shifts all after it. |
| By prefix of the id | Chosen. It needs no state, a relay always has the lower id, and a newcomer changes few relays. |

## Liveness, both ways

`57849bd` has SWIM from `foca` 2.0 with its settings for a LAN, in place of the witnesses. Reports and orders still need the tree there, since the
planner wants loads. `chitchat` was not tried.

| | Witnesses, 100 machines | Gossip | Witnesses, 300 | Gossip |
|---|---|---|---|---|
| The controller's machine is called down after, s | 11 | 11 | 11 | 7 |
| The mean machine at rest, % | 0.7 | 1.1 | 0.6 | 1.1 |
| Handshakes a second at rest, for each machine | 0 | 0.7 | 0 | 1.0 |
| KiB that a node sends for membership while the fleet forms | 47 | 66 | 189 | 247 |

Gossip can be quicker when the dead node is the controller, which has no relay. But it picks peers at random, and over TLS each new one is a
handshake and a socket for two minutes. Nothing waits for "down" but an operator, since repairs go by what a group's leader says. So the witnesses stay.

## Effects to a seldom-used peer

A lane now dials an effect's target when it sends the wave, so the handshake runs beside the commit. The gain was not measured.
Links to all peers, kept for good, were not built: that is work that grows with the fleet, and firewalls drop idle connections in silence.

## Placement

A handicap no longer moves copies. A group commits without its slowest follower, and those moves broke teams up: with the new timing of joins, the test of
weak members had 3.53 peers a store against its limit of 3.5. A quarter of the simulator's seeds now have machines that report saturation, and they reach
handicaps and the shedding of leases. The planner's other constants are as they were.

## What went wrong

The first small fleet in the tests had 20 slow machines under the load of 100, and never settled, with either control plane. Some machines were
saturated for good, so their copies never caught up. The simulator charges handlers nothing, so nothing refused that load. It now follows the fleet's size.

That was half the truth. Under the smaller load, seeds of the same fleet still took two minutes to settle after half its machines returned. Their logs showed
saturated stores that led a shard for 10 ms every 1.5 s, in one term. A handover timed out 0.9 s after it began, and such a store needed longer to commit its last
writes. So it served again just when it could have asked its successor, and the standing order began the next handover. The time now counts from the asking:
until then the leader could not serve anyway. Seed 1 took 121 s before, and seeds 1 to 4 take 39, 50, 33 and 85 s after, on code that has also gained the admission controller.

## The rules in 0.4.0

The **control group**, a Raft group on three or five stores, holds the map of nodes and shards. It is off the
event path: nodes route by their cached map and by redirects, and shard leaders grant leases themselves.

| Part | Runs on | Job |
|---|---|---|
| Member | every node | Joins, reports, relays for other nodes, and hands the map's changes to the node's other parts. |
| Controller | the control group's leader | Keeps the map. Its planner decides repairs, splits and moves from the latest reports, within a budget for each store and one for the fleet. |
| Foreman | every store | Takes the groups that the store leads, step by step, to the state that an order names. |

An answer to a report waits for the group to confirm its leader only if it has news, is a start's first, or is the first in 5 s.
Orders can be repeated and plans are not stored, so a controller or a leader may fail at any step. A new shard's
id is its first hash. [Placement](placement.md#the-thresholds-in-040) gives the thresholds.

Each node sends a **beat** twice a second, which is answered with the map's changes. Up to 64 nodes, it goes to the controller. Above that
it goes to the node's **relay**: the first node whose id shares its longest prefix, in steps of three bits (`control/tree.rs`).
A beat carries the reports that have gathered since the last, and orders return by the way that the report came. So eight nodes and the
control group talk to the controller, whatever the size of the fleet. A node reports when a group changes, and otherwise so
seldom that the controller reads 1,000 reports a second at most. Nothing is queued or sent again, so an overload leaves no backlog.

A node is **down** once a **witness** has pinged it eight times in vain: its relay, or a node that the controller asks when
a report is overdue. Without word either way it is **unknown**. Repairs go by neither, but by what a group's leader says.

On `cluster init`, the node that is asked lays out the first map once every seed has said that it is empty, and the control
group settles the cluster's id. Any other node greets one seed at a time, with full-jitter backoff up to 30 s. Above 64 nodes a seed refers it to a random
node for the map. A node accepts at most 100 handshakes a second from strangers, and as many from machines that it has dialled. Seeds and the members of its groups
need no turn, so a crowd cannot part them. A link that is silent for a second is reported, and sent no more messages. It is kept for ten more while the peer's machine acknowledges all bytes,
so a busy or paused node is not dialled again. The more links a node has, the longer it bears with any silent peer, and the more rarely it dials one again (`net/leeway.rs`).

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Architecture: membership**

The **control group** is a Raft group on three stores, or five from 20 machines on. It holds the **map** of nodes and shards, and its leader plans [repairs, splits and moves](../docs/placement.md). It is not on an event's path, since nodes route by their cached map and by redirects. Its orders can be repeated, so any node may fail at any step.

Each node reports twice a second. Above 64 nodes, reports travel through [a tree of relays](control-plane.md), so the leader hears from few nodes whatever the cluster's size. From six stores on, they form teams of about three that hold the same shards, so that two failures rarely meet in one shard. A split [keeps its leases and caches](splits.md), and calls wait for the moment that it takes. Before a planned move, the next leader [loads the busy spaces' code and documents](warm-moves.md). After a crash it loads them on demand.
