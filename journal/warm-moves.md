# Warm moves, and caches after a failure

## The problem

The manual's rolling restart, at 6,000 events a second on three nodes of two cores, had a longest wait of 1.8 s, and up to 6 s in 0.3.0. The logs showed that Raft's transfer took only 20 to 60 ms.
But successors were picked by the shard's id, so one node led five shards of six, and all began cold at the same moment.

The method is that of [a node that lacks CPU](health.md#method), with `--fault rolling`, on the same busy VM. Each figure is one run.

## What a successor loads

| Option | |
|---|---|
| The leader sends its caches. | Not built. They are stale on arrival, and it would encode megabytes just when it may be starved. |
| The successor opens the spaces early, and follows the log to keep them current. | Not built. Followers apply bytes, so this needs a second feed, and a mistake in it is a stale read. Filters of keys have the same catch: a missed key doubles an event. |
| The leader sends names. The successor compiles the code, and reads the rows only to fill its engine's cache. | **Built.** Code is named by its hash and all else is thrown away, so there is nothing that could be stale. |

A split ended the leadership too, so there the leader warmed itself. It now [stays warm](splits.md).

## What each step gained

At 10,000 events a second over 2,250 spaces:

| Version | Longest wait | Cut off or refused |
|---|---|---|
| Warming and the choice by room, but a restarted node passed for lagging | 2,515 ms | 0 |
| That mended, with the three changes below | 136 ms | 0 |
| The same, with only the warming switched off | 2,380 ms | 104 |
| Later, on a busier VM; a stopping node let go cold after 1 s by mistake | 1,356 ms | 0 |
| Final, on a VM about as busy | 1,778 ms | 0 |
| The same at 7,000 a second | 947 ms | 0 |
| The same in the run of the first paragraph | 426 ms, and 364 for the npm package | 0 |

These three were measured only together:

- **One takeover at a time.** Even warm, opening 750 spaces took about 500 ms of CPU time within half a second. A successor now says that it is ready for the next shard only after 2 ms for each space and lane.
- Opening a space read one row for each program to find its upgrade. One scan now shows that there is none.
- A copy that returned was sent 8 MiB of log for each group at once, read on the leader's Raft thread. That held all commits for 125 to 148 ms. It is now 1.5 MiB.

A stopping node also cut its WebSockets with calls under way, 82 of them in one restart of three nodes. It now stops reading, answers what it has read, and closes with a code that says so.

## What is left

**The target of 250 ms is met only while the successor has real room.** In the final run at 10,000 a second the median without a fault was 13 ms, against 8 in the best, and each takeover cost 200 to 390 ms. Opening a space takes
about 0.65 ms, as much as three events, and warming does not spare that. The waits above a second came when the planner moved shards while a node was handing over, and moved
some twice: that run had 15 moves.

Having the planner stand still only while a store stops did not help: 2.0 and 4.0 s with thousands of refusals, against 2.0 and 0.6 s with none, on a crowded machine. The log of one run showed a store being given two
shards as soon as it was back, just as the next one to stop handed it three. It led five of six, lagged, and shed them all. So a store's shards now rest until 10 s after its stop. That has not been timed.

A warm handover also kept a moving shard on four voters for up to 8 s, which the loss of one zone can stop. Now the old copy goes before the handover. If that copy is the leader's, it first hands over to one that stays, which can cost one more handover.

Adding a store and removing another had longest waits of 392 and 297 ms and no refusal, with the new store on the others' cores. The first was in a run where the half of a split moved on cold,
since it had measured no load yet. The second came while copies were sent, and not at a move. A third run fell into minutes in which the VM's disk was saturated, and had a median of 500 ms and waits of 5.3 s. With one core for each store, at 5,000 a second on half the spaces, two runs had 120 and 458 ms.

## Caches after a failure

Both sides were built. In `9a8723c1`, each leader sends the same names to one follower every 4 s, and that follower campaigns first when the leader dies. `--fault machine`, on three nodes that share six cores:

| | Loaded on demand | Kept warm on one follower |
|---|---|---|
| Longest wait | 0.36, 0.30, 0.36 s | 0.17, 0.50, 0.23 s |
| Refused | 0 | 0 |
| CPU time of the two survivors, in 12 s | 26.0, 24.7, 25.0 s | 27.1, 27.5, 27.2 s |
| CPU time for an event without a fault, in the threads that warm | 0 | 10 µs of 303 |
| The survivors' peak memory, mean | 740 MiB | 749 MiB |

**On demand stays.** The other costs 3% of all CPU time for ever, and more with more spaces. It gains about 0.1 s in two deaths of three, some of which is its earlier campaign, and both are far within the 1.5 s that a failure may take.
The workload flatters the winner: its spaces share their sources, so every node has compiled nearly all of them. Tenants with large programs of their own would gain more, and were not tried.

## The rules in 0.4.0

Before a leadership moves or a shard splits, the leader names its 2,048 busiest spaces, their code and up to 8,192 of their documents. The successor compiles
that code and reads those rows into its engine's cache, while the leader goes on serving. A node takes over one shard at a time, up to 1.2 s apart.
The move waits for this at most 8 s, or 5 s before a stop, or 0.25 s if the leader lags. Separate executors are not warmed.
If only the leader's copy is to move, the leader hands over first. While a store stops, and for 10 s after, none of its shards in use is moved or split for balance.

After a crash nothing is warm: the new leader loads what each event needs.

A new leader serves at once, and meanwhile goes through its shard's spaces, about 50,000 a second. A space that nobody uses has its timers and pending work
taken up when its turn comes. Lists of spaces and backups wait for the end, and until then the metrics count too few spaces.

On SIGTERM a node hands its shards to the copies with the most room, gives up its leases, stops listening, and answers its connected clients for up to 2 s more.
