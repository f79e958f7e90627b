# Placement

## The problem

At first, shards stayed where the founders had put them. A dead store was never replaced and a new one got
nothing. The goal is 4,000 nodes on 1,000 one-core machines, started together from three seeds and ready
within two minutes, with a controller that has a share of one core.

Reading the code showed what would stop that. The controller sent each change to every node, seeds sent each
newcomer the whole map, and every version made every node walk, copy and save all of it. The final map has
about 10,000 entries and each shard's changes several times on the way. None of this was measured before it was
replaced; the sizes were enough.

## Orders name a state

| Option | |
|---|---|
| The controller sends each step: add, transfer, remove | Not built. Moving three copies is seven steps, each a round trip to a controller that hears a store every 4 s. |
| Plans stored in the control group | Not built. A new controller would have to reconcile them with what has happened. |
| The order is the wanted members and leader | Chosen. The shard's leader works out the next step every tick, and passes the order on when it hands over. |

A new controller has no memory. It sees a group with four members and keeps the best three, which finishes or
undoes the move.

A new shard's id is its first hash. Shards never merge, so no two begin at one hash: there is no counter to lose
with a control group's majority, and a split that is ordered twice is one split. The price is long ids in logs.

## Growing fast

An option that names the expected number of stores would lay the shards out in one step. It was not built: one
founder dying in that moment would strand its shards, and ordinary growth would still be needed.

So there is one mechanism. An empty shard splits into up to eight at once and moves all three copies at once,
and a store takes part in 32 such moves at a time, against two for loaded shards. A shard weighs what its
pieces will. It therefore moves to empty stores before it splits, and each round starts from eight times as
many stores. Halving keeps all shards equally wide, at the cost of anywhere from two to four a store.

| Run | Settled after | Shards | Leaders on a machine, mean and most |
|---|---|---|---|
| 60 real stores and 4 executors, on one shared 32-core VM | 8 s | 192 | 3.2 and 4, by store |
| 150 real stores and 150 executors, on the same VM, far overloaded | 31 s | 384 | 2.6 and 4, by store |
| Simulator, 50 machines that start over 5 s | 10.2 s | 192 | 3.8 and 5 |
| Simulator, 1,000 machines | 18.3 s | 6,144 | 6.1 and 8 |

One run each, in the dev profile. The simulator (`tidewell-lab sim --machines N`) charges nothing for
computing, so its times are a floor: it has no TLS handshakes and no real engine flushes. The run of 300 real
nodes later lost its controller while the VM's load average was about 300, and was still recovering when it was stopped.

## Spreading the map

Nodes' parts now get only what changed. Above 64 nodes, a seed refers a newcomer to a random node, and the
controller arranges nodes in a tree of fan-out 8 in which each fetches from its parent twice a second. A fetch
gets only the last state of each entry, so a burst of versions costs no more than one. Gossip with random peers was
not built, because each new peer costs a handshake.

While 1,000 simulated machines started, a node sent 1.1 MiB for membership on average, and the busiest 15 MiB.
One copy of the map to each node would have been some 4,000 times the map's size from one sender.

## Repair

The evidence that a copy is lost comes from its group's leader, not from the controller. It therefore survives
a change of controller, and a controller that was paused or cut off replaces nobody. When the controller's own
machine was destroyed, three copies were back after 13 s on 50 simulated machines and 21 s on 1,000, where the
new controller first waits 16 s to hear who is up.

When half of 50 machines were down for 20 s, the cluster was whole 3 s after their return. On 1,000, [later](#copies-that-circled), it took 13 s.

## No flapping

A move must narrow a gap by half its own weight beyond breaking even, so the reverse move never qualifies at
the same loads. One end must also be 15% off the mean. These margins were reasoned, not tuned.

## Teams

Ties between takers were first broken at random, so that repairs would have many sources. A store then had a dozen
peers, and on one-core machines an idle cluster sent 400 to 670 packets a second from each.

| Option | |
|---|---|
| Three neighbours on a ring of stores | Not built. With zones, a store can fall into so many triples that no balance exists, and a ring ordered by rank shifts everywhere when one store joins. |
| Teams stored in the map | Not built. A controller would have to keep them in step with repairs. |
| Teams read off the placement in each round | Chosen. The member sets with the most shards win, and every move into a team strengthens it. |

When new teams may form took three tries, judged in the planner's model by random histories of growth and loss.

| A team forms | Result |
|---|---|
| Of any three stores without one | Good teams. But on 100 real machines, some 15 shards went on moving for 15 s after one machine's copies were restored. |
| Only with a store that is short of copies | Few needless moves. But single copies filled the new store before its team had a shard, and a store had up to 12 peers. |
| Of any three, except the two survivors of a loss, which wait for a new store | Chosen. 48 histories with one to four zones all came to rest, with 2 to 6.6 peers for each store. |

The price is that a lost store's shards have two sources, and that its leaderships fall to those two. Repairs of large
shards were not timed with teams.

## Strain

Requests say nothing of what they cost, and processors differed twofold. Each node now reports the share of time that its
machine's cores are busy, plus the share in which a thread waits for one. Dividing that by a store's weight would give its
strength, but on one host all stores report the same, so any imbalance would justify itself. That was reasoned, not built.
Instead a store that is far above the mean gets a growing handicap.

- In the model, the machine that took a leadership became the most strained, and passed it on for ever. Strain that
  extra leaderships explain no longer counts.
- With a handicap that rose at once, 110 real machines changed leaders six times a second under steady load, because other
  spaces become popular each minute. After a wait of 20 s it was once a second.
- Loads of 50 to 600 requests a second moved shards for the same reason. All loads below 300 now weigh alike.
- A controller's store always seemed to lead the most on its machine, so it drew the handicap, and could shed nothing
  but copies. Only shards count now.
- With a wait of 20 s that any dip began anew, one weak machine in 40 stayed saturated and set the fleet's p99. Time at
  saturation now counts four times, a dip takes back only twice its length, and a leadership goes to the least strained copy.
- A handicap took eight minutes to wear off. It now takes 20 s where the machine is far below the mean.

When all machines are saturated they all report nearly the most, and the weakest is not relieved. A measure of queues,
such as a shard's pending events, might tell it apart.

## Copies that circled

The simulator's first run of 1,000 machines with teams never came to rest: a minute after the last split, some 13 groups were still
changing. 500 machines had settled in 28 s, and passed all phases.

Its orders showed a circle. A member of that large control group weighs as much as ten copies, so it lent its copies to loners. Those passed
them on to stores with room, and a shard whose members are all in teams goes home, to the same heavy member. A weak machine's handicap does the
same. In the planner's model, with one store in 5 to 11 strained for good, 14 of 16 clusters of 47 to 101 stores went on making 3 to 44 copies
a second. None of 30 or 32 stores did.

| Change | Of those 16, still circling |
|---|---|
| Lend only to a loner that lacks its share | 2 |
| That, and no shard goes home to a member that it would overload | None, nor any of 78 cases of 14 to 200 stores. A store has 2.2 to 4.4 peers. |

With both, the same seed of 1,000 machines passed every phase and check, in 23 minutes and 32 GiB on one core. It settled 24 s after the start, with 18.4
copies on a machine and at most 26, then 23 s after the loss of the controller's machine, and 19 s after half the fleet returned. Real machines have not run this.

## What went wrong

- A plan was dropped as soon as one of its members began to drain, while its copies were still being sent. The
  budget forgot them, and a test of nine drains at once saw more than two large copies arrive at one store.
  Plans now run on, and learners count whether planned or not.
- The controller retired a store as soon as no route named it. One seed in 1,500 had an order from before the
  drain add that store as a voter just as it stopped. Another member then restarted and waited for it for ever.
  A running store is now retired only while no group has an order.
- A draining executor was retired once it held no spaces. Stores do not tell it when they take an idle lease, so
  a test that retires two took 70 s. It now goes after 2 s at most.

## Not solved

After a lost majority, the numbers of effects between two spaces can disagree, as
[operations](../docs/recovery.md#a-lost-majority) describes. Mending that needs an epoch in each pair's
numbering. Shards never merge, so a cluster that has shrunk keeps many small ones.

## A node that never found the new controller

The test that grows a cluster to twelve stores and shrinks it hung once, for six minutes, with four running
nodes shown as down, the controller among them. The control group had just moved from `store-1` to `store-9`.
Any request for `/v1/cluster` cured the node that it was sent to, which first suggested a lost wake-up in the
runtime. It was a livelock. A node moved on to the next member of its map at every second unanswered report,
and a redirect did not count as an answer: `store-1` said "not me", `store-2` said "`store-9`", and then it was
time to move on, to `store-1`. The map that named `store-9` could only come from `store-9`'s own report. The
question put the count out of step. Now only silence from the node last asked makes a node move on.

## The thresholds in 0.4.0

| When | The cluster |
|---|---|
| A store has been silent for 12 s | Makes new copies elsewhere, of the control group too. A store sends or takes two loaded shards at a time, and sends at most 64 MiB/s. |
| A store is [nearly full](../docs/limits.md#disk) | Moves its shards to stores that have room, until it has some again. |
| The cluster has 200 machines with a store | Moves all shards off the five machines of the control group. |
| A fifth of the machines, and at least three, are down | Waits five minutes before it copies anything. If they come back sooner, their stores get 12 s to be heard before any copy is replaced. |
| There are fewer than about two shards for each store | Halves them. Shards never merge. |
| A shard of several spaces passes 4 GiB | Halves it. |
| A shard has over 1,000 requests a second, and more than one store's share | Splits it where its load divides, down to one space. |
| A store's copies or leaderships weigh 15% more or less than the mean | Moves one, if that narrows the gap. Loads are averaged over 15 s, and count only above 300 requests a second. Every such move is [warm](warm-moves.md#the-rules-in-040). |
| A machine's cores have been over 63% busy for some seconds, and 8 points more than the mean | Relieves it, at any rate of requests. Each shard weighs its part of that machine's busy time. One goes to the copy, or else the team, that has most room for it. If each is too much for any taker, the busiest is split, down to one space, but not within 10 s of the machine's start or a change of the control group's leader. Shards over 1 GiB only change their leader. Nothing moves while all machines are saturated. |
| A copy has mostly been behind for 12 s, on a machine that is over 93% busy | Replaces it, if its shard is under 1 GiB and another machine has room. |
| Eight shards in use are changing, or one for 16 stores if that is more | Lets the others wait, until 3 s after each change. Repairs do not wait. |
| A machine falls silent | Elects other leaders after about a second, and sends them the calls that waited. [Clients leave it](../docs/sdk.md#a-typed-client) as soon. A post without a key that had gone to the silent machine gets 503. |
| A store [lags](../docs/placement.md#leaders) | Moves its leaderships to the copies with the most room, and gives them back slowly. |
| An executor has been silent for 1 s | Moves its leases. If its process has ended, restarted or is stopping, they move at once. |
| A space runs on another machine than its leader, where an executor is under 15% busy | Moves the lease there between two events, once the leader has lasted 10 s. Each shard moves up to 16 a second. |
| An executor is over 30% busy, and another a third less so | Moves its busiest spaces until the two are even: each second up to one in 50 of those that it has held for 30 s, or one in 8 of those that a failure brought. A space that makes much of that load moves only above 85%, or once after a failure. Each millisecond that events wait for a thread counts as 0.1% busy. |
| The cluster reaches 20 machines | Grows the control group from three members to five. |

From nine stores on, they form teams of three that hold the same shards, so that each talks to few others, and two
failures rarely meet in one shard. A lost store's copies go to many stores but come from only two, so allow for repairs
at 128 MiB/s at most. The next new store completes the team again.

Copies of a shard never share a machine, except while one moves between two stores of the same machine. The
other two copies are then still elsewhere. Near the end of any move, a shard has four voters for a moment.
If a zone with two of them is lost just then, the shard has [lost its majority](../docs/recovery.md#a-lost-majority).

While the control group is down, events, elections and lease handover go on, and known nodes can restart. If stores restart at new addresses, the seeds pass those on.
A restarted store then serves, but its `/readyz` answers 503.
Joins, splits, moves, repairs and `GET /v1/cluster` wait.

`cluster remove` returns once the node's copies or leases have moved. The node then exits, its data folder can be
deleted, and its name can never join again. A drain cannot be called off, but it waits for repairs. If fewer than three other stores are left, the draining one takes their copies until you add one. It is refused if fewer than three
machines would have a running store, or if no executor would run.
A retired store exits only once two stores of the running cluster have saved the retirement. It asks the control group and its seeds, and logs a warning while it waits.
