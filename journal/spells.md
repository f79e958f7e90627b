# Outwaiting spells of stolen time

This follows [room and robbery](room-and-robbery.md). [The manual](../docs/placement.md#leaders) has the rule.

## The problem

With a robbed machine keeping its share, nine machines still made 85 handovers in ten minutes with no fault, and 8 to 19 while they loaded documents. The history of a later run shows why: nearly all were for `waiting`, and some shards went back within a minute of leaving.
Any store was relieved after 1.5 s of waits, and a host's theft outlasts that.

That run also gave the spells' shape, as means over 10 s. Each of eight machines lost over a fifth of its time now and then, mostly for 20 to 80 s, and up to 66%. So **no fixed delay serves both targets:** a spell looks like a lasting theft for a minute, and a lasting one is to be cured in 10 s.

## Options

| Option | |
|---|---|
| A longer fixed delay | Not built. It gives up the 10 s everywhere, and lets a store refuse calls for as long. |
| Each store learns from its own spells | Not built. Each of nine would pay for its own first lesson. |
| Ignore stolen time, and go by waits alone | Not built. Short spells also cause long waits. |
| **Add up the harm, and let the cluster learn how much passes by itself** | Built, in `control/planner/patience.rs`. |

It is the rent-or-buy problem: bear the harm until it equals what a move costs. Harm is the wait times its duration, so a store that refuses calls is relieved in seconds, and one that is a little slow only after minutes.

## What each part gained

The model in `control/tests/cluster/spells.rs` gives nine stores spells of 1 to 9 s, one after another, with waits of 10 to 120 ms.

| Part | Why |
|---|---|
| Patience is three times the worst spell that has ended | In five seeds, the first three minutes had 2 to 16 handovers, and the next ten none. |
| A theft that has come and gone sets it to its limit | It spares those first handovers, since hosts steal before that does harm. |
| Only a spell in which a taker had room teaches | Otherwise a cold start or a general overload would slow the next real relief. Reasoned. |
| The waits of a node that takes only large commits count for nothing | An import sends as much as it can, so it waits wherever its shards are. Two minutes of that still move one. |
| Refusals count as waits of 1.5 s, and further handovers follow quickly | See the nine machines below. |

## On real nodes

Three nodes had one core each, on a crowded virtual machine. A real-time process on each core took its share in slices of 2 to 14 ms, and the node was shown that time as stolen. Every answer was right.

| Run | Handovers | p99, ms | Longest wait |
|---|---|---|---|
| Spells of 5 to 55% and 2 to 10 s, while loading and for 100 s at 3,500 events a second, before | 18, of which 3 in the load | 44 | 130 |
| The same spells, with patience | **None** | 45 | 97 |
| 40% of one core for good, at 6,500 a second, where the three held about 11,500 | 4 | From 10 s on, no second was over 42 | 218 |

Each is one run, of the first form. A second of the last kind was void: other work had overloaded all three nodes before the theft.

## On nine machines

One run of nine minutes had the first form, in which refusals counted for nothing and each further handover took a third of the patience again. Twelve shorter spells, of up to 54%, made queues wait, and **none of those moved a shard.** Nor did a waiting queue while the documents were loaded.
But two machines lost 45 to 65% for over two minutes. The first got its first handover after 51 s and its last after 128, and 21,000 events were refused. Refusals keep waits short, so its harm had looked like 50 ms. Its lanes began to refuse 9 s into the spell, which now ends the patience in 2 s. That form has not run on machines.

In the load, ten leaders resigned by themselves, while most stores waited for their compactions. Seven were of one store, which by our reading had taken no new work for 30 s. That rule was not changed.

## What stands in the way

- **On hosts that steal in spells, a lasting theft is cured only after up to two minutes,** unless calls are refused or [it is heavy](bugs/a-robbed-machine-kept-its-shards.md). Nothing that a guest can read tells the two apart sooner.
- A theft that grows with the machine's own demand follows the shards to their taker.
- A new controller starts with no patience, and learns it from the next theft.
- Clients that are connected to a robbed machine feel it whatever moves.
