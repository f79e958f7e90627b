# Work moves only for harm or a lasting cause

[The manual](../docs/placement.md) has the rules. This entry replaces those of [placement](placement.md), [relief](relief.md) and [health](health.md).

## The problem

At a35585d0 twelve mechanisms moved work, and four pairs of them undid each other. These are earlier measurements of that commit.

| What | Seen |
|---|---|
| Six one-core nodes at 5,000 events a second, no fault, 300 s | 140 new leaderships, 13 copies, 8 splits. Every second with a p99 over 50 ms lay within 6 s of a move. |
| Nine machines with 40 million documents, no fault, six minutes | 99 changes of leader and 22 snapshots. Blind to load: one change. |
| One store nearly full for 3 s, in the planner's model | 24 to 27 GB copied |
| One store silent for 15 s, likewise | 21 to 25 GB copied |

The planner acted on a busy share of 63%, but ticks use whatever CPU is spare, so a machine looks 50 to 65% busy at any load. A blind planner was no fix: with one slow
machine of three it missed 9,428 events at 20,000 a second.

## Decisions

| Question | Chosen | Why not the other |
|---|---|---|
| What is harm? | The wait in a store's own queues: 25 ms for 1.5 s, in the Raft thread or the median lane. | A busy share shows no CPU quota, and is high on healthy nodes. It now only vetoes a taker. |
| Who decides? | The planner alone. The store says willing, sated or overloaded. | When stores shed by themselves, the planner gave the shards back, and probation had to referee. |
| How does that travel? | In the old field `most_leads`: none, its present count, or one fewer. | A new field would leave a cluster without relief until `finalize`. A controller of 0.5.0 reads the field rightly too. |
| What does a taker's room cost? | The dearer of two prices for a request: the taker's busy time, and the giver's own CPU time. | By the taker's price alone, an idle machine seems to have room for a space that saturates any machine. By the giver's busy share, a machine with a busy neighbour could never give its one shard away. Both were reasoned. |
| What is a share? | A part of all hashes. | Loads wander each minute, and bytes follow the hashes anyway. Counts would make the slivers around a hot space look like a surplus. |
| What of stores beyond a multiple of three? | They are a team's fourth and fifth members. | Loners that took single copies from all teams needed three further rules, and [once circled](placement.md#copies-that-circled). |
| What does a loss do to teams? | Nothing. Other stores take the copies as guests, and a shard stays put while any of its members' teams is short. | Forming teams of the survivors copied up to twice what was lost. |
| Who is filled? | Only a store under 70% of its share, and then until it has all of it. | A band around the mean lets a loss set off further moves. One loss among six leaves the survivors at 83%. |
| Who leads after a move? | The leader stays if it can. Else it is a store that votes already, or that gets a follower's vote. | A newcomer that takes the leader's own vote needs two handovers. |
| Where is the history? | In the control group's table, after the map's rows. | In the map, every node would cache it. In a log file, it would move with the controller. |

The foreman used to remove a lost member as soon as its replacement was added. It now keeps it until one of the two votes, so a store that returns can win.

## Many small shards against few

`many_small_shards_against_few` in `control/tests/cluster/uneven.rs` runs the real planner for ten minutes. Machines have speeds from 0.67 to 1.33, the load is ranked as in `tidewell-lab fleet`, and other spaces are popular each minute.
A cell gives three seeds: the percentage of requests whose leader was saturated, and the handovers. Moves cost nothing in the model.

| Machines, mean busy | 2 shards a store | 8 | 16 |
|---|---|---|---|
| 6, 53 to 65% | 0.1, 5.2, 0.1% (1, 2, 1) | 0.1, 0.1, 0% (2, 2, 0) | 0.1, 0.2, 0% (2, 4, 0) |
| 6, 62 to 75% | 3.0, 14.9, 3.4% (4, 5, 3) | 0.1, 2.7, 0.1% (6, 44, 2) | 0.2, 1.2, 0.3% (7, 56, 7) |
| 24, 54 to 62% | 0.1, 3.4, 2.6% (5, 11, 14) | 0.1, 2.4, 1.8% (8, 48, 33) | Not run |

With two shards a store, half a machine's work often fits no taker. Eight take most of the gain. Among 24 machines they gain little, since a leadership stays within its team, and a team of three slow machines waits two minutes for a copy to move.
Lending leases in slices, the other option, was not built.

Shards cost something too. Twenty simulated one-core machines with two stores each, at a slowdown of 4, were 18% busy when idle with 384 shards, and took 88 s to settle, against 19 to 23 s with 96. So beyond 96 shards a cluster
wants one and a half for each core, and at least two for each store. Fleets of one-core machines keep the counts that they had.

## On real nodes

One-core nodes ran `bench tidewell --client shared`, one run each, on a virtual machine that compiled and tested throughout and shared its disk. a35585d0 was a release build and the new code a test build, which used
about 40% more CPU time at the same rate. So the counts of moves compare, and the waits flatter a35585d0. Every answer was right. Times are in ms.

| Run | a35585d0 | New |
|---|---|---|
| Three nodes, 3,600 a second, 150 s, no fault | No move at 43% busy. Longest wait 182. | No move at 58% busy, but two handovers before the stage began. Longest wait 64. |
| 3 to 6 at 3,000 a second, the new three on two cores | 19 copies, 7 splits, 8 handovers. Longest wait 385. | 36 smaller copies, 23 splits, 1 handover. Longest wait 1,504, with syncs of up to 430. An earlier run, before the last two wrong guesses below were mended: 5,997, and 9 refused. |
| Then 6 to 5 | Longest wait 1,134 | 319. The earlier run: 1,574. |
| One of four killed, 3,000 a second | Whole after 19 s. Longest wait in the repair 85. | Whole after 48 s. 1,254, and none refused. |
| 40% of one node's core taken, 4,000 a second | Both shards left within 5 s. p99 under 30 from then on. | 12 handovers in 45 s, p99 of up to 618, and 1,923 missed. The three had no room left. |
| The same at 4,500 | Not run | 7 handovers, and within the limits after 37 s |
| Three nodes of a35585d0, upgraded and finalized at 3,000 a second | | 18 splits in 25 s. One node saturated: 396 missed, longest wait 3,465. Splits now wait for a leader that has just been slow. |

In the upgrade, the same build was about as busy with 24 shards as with 6. **Only the first row meets its target.** A copy takes about 3 s however small it is, so repairs that take turns are slower for small shards.
The slow node took shards back to relieve the others, so a store that has been relieved is now spared for a minute. Neither that nor the waiting splits were timed.

## Wrong guesses

- **Relief never fired in the first test.** The controller took the list of led shards out of a report before it kept the report, so no store seemed to lead more than it wanted.
- **A slow machine got its shards back after ten minutes, and waited again.** It now gets them only while it is under 65% busy.
- **Splitting whatever did not fit** cut slivers in a full fleet, until some fitted. Only a shard with a third of its store's load is split now.
- **An empty shard seemed free to move.** Three slow founders sent all 24 to 27 new stores at once, and the heartbeats for so many peers saturated them for good. A leader now pays for each newcomer until the move ends.
- **A late report seemed reason to drop a plan.** An overloaded controller then undid 90 moves in one start of thirty machines. Only a witnessed silence counts now.
- **A handover in an idle group could wait 30 s.** The group had gone quiet before its leader heard that the successor was fit. A refused transfer now wakes it.
- **Leaders were evened out while copies still moved,** which handed shards over that were about to leave. They now wait for the copies.
- **A new team that was relieved while it filled** stayed at 18 copies against 30, since that is over 70% of the mean. It now goes on later.

## The simulator's checks

`tidewell-lab sim --calm` passed 32 seeds. With relief from 63% busy put back, seed 0 fails, since a store with a neighbour never lets the cluster settle. With shedding at the first report of a full disk, seed 2 fails.
A respite of 15 s, like the old probation, does not fail seed 1: a simulated starved store stays slow even when it leads nothing, so it is never given a shard back.

## Slow founders kept electing

Three very slow founders drowned in their own 25 groups. With all work eight times as dear, and 27 nodes joining at once, they were saturated, and stepped down about a hundred times for want of a quorum.
Each row is eight starts of `a_slow_fleet_of_thirty_stops_moving_shards_after_an_overload`.

| Tried | Not settled after 300 s | The others took |
|---|---|---|
| 24 first shards | 1, and 4 with the release's other changes | 64 to 241 s |
| A slow store takes part in only one change at a time | 3 | |
| 24 first shards, and no wish for 96 in a small fleet | 4 | 77 to 149 s |
| 6 first shards, which the planner spreads and then splits | 0 | 36 to 55 s |

The last was kept for a while, in "Found with few shards where a founder has one core". It only hid the cause. We had blamed the groups, and then their heartbeats to new members. A count of packets showed that a founder, which can handle 555 a second, had 640 before it had any new member:

| Packets a second | What | Change |
|---|---|---|
| 245 | Each newcomer's lanes probed executors. It was not on its own map yet, so the founders were all that it knew. | A store probes nobody until it is on the map, or leads a shard. |
| 125 | Each newcomer missed the controller, and so called on every store that it knew, twice a second. | A newcomer only greets its seeds, as those of a large cluster do. |
| 220 | Each group without a leader asked for votes again after a random pause of its own, and so in a packet of its own. | A node's groups try again at the same moments. |

All three last until there is a controller, and keep one from being elected. The third can strike any starved cluster. Six seeds of `sim --machines 30 --slowdown 8 --start-over 0s`, with 24 first shards:

| Change | Seconds until settled | Leaders that stepped down |
|---|---|---|
| None | 63, 83, 85, 242, and twice over 300 | 0 to 154 |
| No probes | 62 to 98 | 0 to 4 |
| No calls | 49 to 82 | 0 to 5 |
| Votes together | 50 to 91 | 0 to 7 |
| **All three** | 64 to 86 | None |

So every cluster is founded with eight shards a store again. These founders settle 30 s later than with two, since they have more to give away.

## Not solved

- The slow fleet under five times its load was not run to its end.
- Until a cluster is finalized, a taker's room is priced by its own busy time alone, and stalling stores are not known.

## Release builds, growing and shrinking

One pair of runs in turn, with release builds, on three one-core nodes at 4,000 events a second, once the host was quieter. The new build was 1a2ce63c. Three nodes joined, and a minute later one of the six was retired. Every answer was right, and nothing was refused.

| | Longest wait, 3 to 6 | 6 to 5 | The removal took | Cores busy before |
|---|---|---|---|---|
| a35585d0 | 1,556 ms | 1,218 ms | 8 s | 37 to 43% |
| New | 56 ms | 184 ms | 16 s | 46 to 52% |

That rate is about half of what these cores hold, where the target asks for three quarters.

In one further run of the new build, one of four such nodes was killed. The failover missed 21 posts, and its longest wait was 351 ms. The repair refused nothing, its longest wait was 93 ms, and 3 of its 49 seconds had a p99 over 50 ms. It was slow: all copies were back only as the run ended, 58 s after the kill.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Placement: leaders**

| Reason | When | What happens |
|---|---|---|
| `waiting` | Work has waited 25 ms or more in a store's queues for longer than the cluster's [patience](../docs/placement.md#leaders). | The store hands its busiest shard to a copy that has room for the takeover, going by its queues, its cores and its disk. It goes on, one shard at a time, for as long as work waits. |
| `share` | A store leads fewer shards than its share, as after a restart, a join or a loss. | It gets them one at a time, once its copies have arrived, and while its own queues do not wait. |

The first rule covers too much work, a weak machine, a busy neighbour and a CPU limit alike. Busy cores alone move nothing. A virtual machine whose host has taken a fifth of its CPU time for some seconds goes by what is left: at 40%, it keeps about half of its shards. It hands the others over from waits of 5 ms on, and those only from 100 ms on. If no copy has room, nothing moves, and [the excess is refused](../docs/limits.md#overload). A store that has been relieved takes little from others for a minute. It gets its share back once its queues have been short for a minute, and for twice as long each further time. Failing that, it does after ten minutes, while it is under 65% busy. A shard that was handed over for `waiting` stays for 20 s, and twice as long each further time, since it may be the cause.

**Placement: patience**

A move costs more than a spell that passes, so the cluster first adds up the harm: how long work waits, times the seconds for which it does.

| Work waits | A cluster that has seen no spells acts after | One whose hosts steal CPU time in spells acts after |
|---|---|---|
| 25 ms | 7 s | 100 s |
| 100 ms | 2.5 s | 26 s |
| 500 ms | 1.5 s | 6 s |
| So long that calls are refused | 1.5 s | 3 s |

The patience grows to three times the harm of any one store's spell that has ended, and to its limit once a host's theft has come and gone. It halves in ten minutes. Each further handover in a spell takes a third of it, and beyond its limit they follow within seconds. A store that only takes large commits, as in an import, is relieved after two minutes.

**Placement: copies**

| Reason | When | What happens |
|---|---|---|
| `loss` | A store has been silent for 12 s. | Its copies are made again elsewhere, and nothing else is copied. If a fifth of the machines, and at least three, are down, they get five minutes to return. |
| `return` | The lost copy has caught up and votes before its replacement does. | The repair is called off. |
| `stuck` | A copy is behind, and has made no progress for a minute. | It is replaced, and its store gets no new copies for ten minutes. |
| `disk` | A store has been [nearly full](../docs/limits.md#disk) for 24 s. | It gives up one shard at a time, the largest first, until it has room. |
| `overload` | A store's queues have waited for two minutes, no copy has room to lead, and at least half of all stores are calm. | One shard moves to stores with room. A hot one that fits nowhere is split, down to one space. |

A store sends or takes one copy at a time, or up to eight that are nearly empty and idle. Repairs go first, and of those it sends up to four or takes two while its queues do not wait. A shard with only one sound copy does not wait for its turn. A store whose disk stalls gets a new copy only if no other can make up for a loss.

**Placement: shards**

A cluster is founded with eight shards for each store, so that each move is small. A cluster with fewer than three machines has two for each. Shards never merge.

| Reason | When | What happens |
|---|---|---|
| `growth` | There are fewer than six shards for each store. Beyond 96 shards, stores with under four cores make do with fewer, down to two. | Each leader halves its shards, one at a time. A cluster that was founded by 0.5.0 or earlier begins that when you [finalize the upgrade](../docs/upgrades.md). |

**Placement: teams**

From six stores on, each store is in a **team** of about three, and each shard lies within one team. A store then talks to few others, and two failures rarely meet in one shard. When a team loses a member, stores of other teams take that member's copies. The next store that joins takes its place.

**Placement: the history**

The history lists each order with its reason. It also lists leaders that changed without one, and nodes that joined, restarted, went down, came back, stalled or retired. The control group stores the last 10,000 entries, so they outlast any restart. A leader of that group that fails may lose its last second's entries.

The same is in [the console](../docs/console.md), at `GET /v1/cluster/history` ([OpenAPI](../docs/openapi.yaml)) and in `Admin.clusterHistory()`. Each needs the admin token. The control group's leader logs each order, and counts it in `tidewell_control_orders_total{kind,reason}`.
