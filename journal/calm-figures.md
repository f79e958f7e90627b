# How calm it is, row by row

The targets are for three quarters of what the remaining nodes hold.

## Where each row stands

These are the latest figures. Times are in ms. "Nine" is [nine separate machines](nine-machines.md). The others are single runs on nodes of one core, on a host whose load average was 60 to 300, unless a row says more. The rest of this page has the earlier runs.

| What | Target | Latest | | What the distance is made of |
|---|---|---|---|---|
| No fault | No move, no wait over 250 | Nine, five minutes: no handover for `waiting`. Three nodes at 3,600/s for 90 s: one handover, and 1,750. | **Missed** | In the slow seconds, all threads of one node took 1.5 times their usual CPU time at the same offered rate. By our reading the host slowed that core, which was two thirds busy before. |
| A split | No lease ends; 100 | No lease ends. Most have under 100, and the worst of 24 beside moves had 170. | **Missed** | Up to eight splits in 5 s, beside copies on the same cores. The run had waits of 161 before the first. |
| Growing and shrinking | No refusal; 250 | 3 to 6 to 5 at 4,000/s: no refusal; 421 and 388 beside moves | **Missed** | Opening a shard's spaces on a core that is 85% busy. Waits of 1,119 and 586 came with no move, when one node's CPU time jumped as in the first row. |
| A rolling restart | The same | No refusal. 413 at 2,500/s with 19% stolen, and 893 at 3,300/s. No healthy node was unready. | **Missed** | Every second with a wait over 400 but one had a node at 95% or more: two such nodes hold little more than 3,300/s. |
| A cold space | 1 | About 1.4 | **Missed** | [Its reads 0.55, keys 0.33, first documents 0.2, programs 0.19 and partners 0.14](cold-spaces.md) |
| A machine dies or falls silent | 1,500; within the limits from 5 s on | Nine: 1,447 to 1,508. Four nodes at 4,500/s: 1,560, and a p99 of 606 in the repair. Killed, at 4,000/s: 933 in the repair. None refused. | **Missed** | 900 until the election, about 300 for the second attempt, and the rest a backlog on cold spaces. The repair shares cores that are 80% busy. The simulator shows 2,100 at two loads, which was not traced. |
| It returns after 15 s | Only what it missed | Repairs are called off, and it gets only the log | Met | |
| Copying 2.6 GB | 20 CPU-seconds; 1.5 bytes for each | 49; 1.3 | **Missed**; met | [A batch on each source 16, reading 9, Raft 8, writing 6, links 4, the rest 6](copies-as-files.md) |
| A repair beside a slow disk | Ends, and never starts over | Whole 36 s after the load, and nothing began again | Met | No long wait fell into a snapshot, so only the simulation covers that. |
| Loading 40 million documents | No change of leader | Nine: none in 125 s, against 20 before [the fix](bulk-and-leaders.md). One run each. | Met | |
| 40% of a node's CPU is taken | Within the limits after 10 s | From 10 s on, one to three seconds of 14 were over, up to 95 and 303 | **Missed** | [Patience](spells.md) waits 7 s or more at waits of 25, and the takers then open cold spaces. |
| A link is cut | All goes on within 3 s | Six nodes: no effect waited and no post failed from 5 s on | Met, but the first 5 s were not timed | |
| Twice the load | 90% of the peak; p99 250 | 99%; 273 | Met; **missed** | The first seconds cannot be told from a burst. |
| Five times, from some tenants | The same, and no other refused | Three nodes, 4,000/s steady: 8,711/s in all; a p99 of 396; 1,225 of 154,000 others refused | Met; **missed; missed** | [Refusals take CPU time, and the first second is dear](bystanders.md#what-stands-in-the-way). The nodes stood at 98%. |
| `cold`, on two cores | 3 s; none refused; the others' p99 doubled at most | 2.5 to 2.7 s, none refused. The others' p99 last rose 1.5 to 2.9 times. | Met; met; **missed** in one of three | The burst's loads share the others' lanes. Nodes of four cores were not run. |

On eight cores of their own, the release's build then passed the scripts for no fault, growing, shrinking, a repair and a rolling restart three times each, [with no wait over 192](sixth-release-figures.md#the-final-check). Those runs are shorter than the targets ask. On [robbed machines](nine-machines.md#9-the-release-on-nine-and-on-six) it was not calm.

## The method

Nodes of one core each ran `bench tidewell --scale 0.25 --doc-scale 0.05 --client shared` or a shape near it, in builds without link-time or profile-guided optimisation. Every answer was right. Times are in ms, from post to commit.

The virtual machine had a load average of 65 to 95 on its 32 cores. **Three such nodes held from about 6,000 to over 8,000 events a second, and that changed within minutes.** So "three quarters" is only roughly true, and the worse runs were mostly near the whole.
Other work stalled the shared disk's syncs for up to 250 ms. Runs marked † therefore kept their data in memory. With three nodes, the generator mostly shared their cores. The code changed between runs.

## The rows

| What | Target | Run | Result |
|---|---|---|---|
| Ten minutes with no fault | No move, no wait over 250 | 3 nodes, 4,500/s | **No move, no refusal.** The median second's p99 was 30. Five half-minutes had waits of 306 to 475, each beside a sync of 109 or more. |
| A machine falls silent | No wait over 1,500; within the limits from 5 s on | Before [sharing](sharing-a-failover.md): 3 nodes, 4,000/s | 2,957 |
| | | Shared, but by equal turns: 3,000 and 4,000/s | 1,358; **4,444** |
| | | 3 nodes, 4,000/s† | 1,385, and within the limits after 2 s |
| | | 3 nodes, 5,300/s†, which the two could barely carry | **1,670**, and 1,772 refused |
| | | 4 nodes, 5,000/s† | 1,271, and within the limits after 1 s |
| | | 4 nodes, 5,500/s | **1,673.** In the repair, 13 of 42 seconds were over 50, up to 269. |
| A machine is killed | The same | 3 nodes, 5,300/s† | **1,967** with trust by account, and 901 by shard |
| | | 4 nodes, 4,000/s, which is about half | 313. No second of the repair was over 50, and all copies were back after 29 s. |
| It returns after 15 s | It gets only what it missed | 4 nodes, 5,000/s† | Three shards' repairs had begun, and were called off. The longest wait was 168. |
| Growing and shrinking | No refusal, no wait over 250 | 3 to 6 to 4, 5,000/s | No refusal. **372** while growing, and **467** while shrinking. |
| | | 3 to 6 to 5, 4,000/s, with waits of 300 beforehand | No refusal. **565** while growing, and 141 while shrinking. |
| A rolling restart | The same | 3 nodes, 3,300/s | No refusal. **276** once, and otherwise 222. |
| `finalize` on a cluster of a35585d0 | The same | 4,500/s; 5,000/s†; 5,000/s† with the gentler listing | No refusal. **920** beside a sync of 250; **450**; **369** while the host took a quarter of the cores |
| Splits | No wait over 100 | The 18 in each of those runs | Most had under 100. The worst, apart from the slow syncs, were 146 and **369**. |
| 40% of one node's core is taken | Within the limits after 10 s | Before [slack](room-and-robbery.md), 5,000/s | No move, and 2,875 refused |
| | | 5,500/s†, shown to the node as stolen | It kept 4 shards. From 10 s on, one second of 14 was over 50, at **95**. |
| | | 5,500/s†, as a busy neighbour | One move. Three seconds of 14 were over, up to **303**. |
| | | 5,500/s†, with takers that waited 15 to 20 ms, before slack went by the square | Two moves, and **1,194 refused** |
| A link is cut | Effects and posts go on | 3 nodes; 6; 6 and one way | No effect waited, no post failed, and all stayed ready. The first 5 s were not timed. |
| Twice the load | 90% of the peak; accepted p99 250 | 1 node, 10,000/s | **81%**; 130 |
| | | 3 nodes, 24,000/s† | 99%; **273**, and about 110 in three fifths of the run |
| Five times, from some tenants | The same, and no other is refused | 3 nodes, 5,000/s steady | **2** of 100,000 refused. A p99 of about 90, but **607** with the first second and two stalls of the disk. |
| | | 3 nodes, 8,000/s steady†, all that one of them held | **25,271** refused; 806 |
| | | 1 node, 3,500/s steady, likewise | **338** and **3,832** refused; 229 and 379 |
| `cold` | 3 s on two cores, none refused, the others' p99 at most doubled | Three bursts | **3.7, 3.9 and 4.8 s**, none refused. The others' p99 rose 2.9, 2.0 and 1.5 times. |

## What the misses are made of

- **A silence costs 1.2 to 1.3 s with no backlog at all:** 0.9 s until the election, and about a second until clients leave the node, and then the second attempt. That leaves 0.2 s for a second's backlog on cold spaces. A shorter timeout would cost needless elections, and was not tried.
- **A handover opens 50 to 100 spaces on a core that has a quarter to spare.** By our reading, that is the 200 to 550 ms of growing and shrinking. Larger nodes spread it over their lanes.
- **Refusing is not free.** While a node refused 13,000 posts a second, its sockets took a fifth of its core. If steady tenants need more than the rest, they are refused too.
- **An overload's first seconds** cannot be told from the burst that [may only wait](../docs/limits.md#overload), so they are in the p99 of any short run.
- **`finalize`** first listed every space's figures and then its status, 64 at a time, to find reused names. The readers then took most of a core in bursts. It now measures only the reused ones, and listings ask for 16 at a time.

Admission still has its 80 constants. We began to switch its mechanisms off one by one under the model's tests, but did not finish, and removed none.

## The scenarios again, with patience

These ran after [spells](spells.md) and mostly after [bystanders](bystanders.md), on nodes of one core, with their data in memory unless a row is about disks. The load average was 45 to 90 on 32 cores, and three nodes held between about 6,000 and 11,500 events a second.
So the rates are a third to three quarters of the peak. Every answer that was checked was right.

| Scenario | Runs |
|---|---|
| No fault, 3,600/s for 90 s | No move in three runs. The longest waits were 187, **361** and 125. Three further runs, beside tests on the same cores, had 1, 3 and 1 handovers, and two of them refusals. |
| One of four is killed, 4,000/s | Longest wait in the failover 262, 424 and 348, and in the repair 275, 181 and 919. The repair refused nothing, and ended after 44, 46 and 35 s. |
| 3 to 6 to 5 | At 4,000/s, 110 and 115. At 4,500/s, 261 beside three splits at once, **1,742** after the last move, and 85 while shrinking. Nothing was refused. At 7,000/s the three were overloaded before the join, and stayed so for 40 s. |
| A rolling restart, 3,300/s, with the generator on the nodes' cores | **364, 304, 817** and 158. The third **refused 6,056**. |
| `cold`, on nodes of two cores | Nine bursts took 1.8 to 2.3 s, and none was refused. |
| One link of six nodes is cut for 30 s | In three runs no effect waited, no post failed, and all nodes stayed ready. |
| A store with a small disk, whose compactions get 15 MB/s | In three runs no snapshot began again, and all copies were whole 42, 45 and 37 s after the load. No long wait fell into an install, so that case was not tried. |

**Handovers were not the longest waits.** The 1,742 ms came on one node whose lane's share rose from 33 to 53% with no move, at about the time that other spaces became popular. The 364 came while a restarted node replayed its log, on a core that the generator shared.

**One rolling restart gave a node all 24 shards.** The next node was stopped as soon as the last was ready, and gave that one none of its 13. Nor did relief, for the next 10 s. By our reading, the restarted store still counted as unfit, since its engine had been full or its queues had waited while it caught up. That was not traced. A store now forgets both once it has caught up and its engine has room, but that [was not enough](bugs/a-stopping-store-passed-over-one-that-had-just-started.md).

**Copying was not made cheaper.** While shards of about 30 MB moved, the three sources together spent over 40% of a core on compaction. So for small shards, that is a term which sending the engine's files would not save.

**A retirement no longer waits for compactions.** A leader that is to leave now takes an heir whose engine has been full, if there is no better one. In 0.7.0, one of four real stores was retired in 14 s, on disks of 1 GiB that were 88% full, under writes of which one in eight was refused. Their engines were behind for under a second, so only the simulation of groups has tested the rule itself.
