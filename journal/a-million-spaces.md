# A million spaces

## The problem

A service with a space for each customer has far more idle spaces than busy ones. The targets for a million on three nodes: the main job at most a tenth
slower than without them, and no call waits over 1.5 s when a machine falls silent.

Reading the code showed one step that grows with their number. Before a new leader served anything, each lane read and decoded every header of the shard, those of
other lanes too, to learn of timers, pending work and leases. That is 167,000 spaces for each of six shards, and the lane's other shards stood still meanwhile.
It came with every failover, move, split and start.

## Options

| Option | Verdict |
|---|---|
| Make the scan cheaper | Not built. The election leaves 0.4 s, a planned move has 0.25 s, and the time would still grow. |
| Split shards by their number of spaces | Not built. A failover would read just as many headers. |
| Store a list of the spaces that need attention | Not built. Every space with a key has an expiry, so for a day it would list them all. |
| Serve at once, and read 512 headers at each tick | Built. A space that is used before its turn is taken in just before that. |

**The age clock stood in the way.** A leader took it from the latest of all headers. From a part of them it would start too low, and a later leader's could
jump ahead, which would drop idempotency keys early. So each lane now saves it in a row of its own, with a write, at most once a second. The clock can
go back by that second, which only keeps keys longer. Before a split, the lanes write the new shard's row. A shard from an earlier release has none, and is read whole until its first write.
The row first lay in History, and the simulator, which demands that this table empties, failed every seed.

What spans spaces waits for the end of the scan: lists, the cut of a backup, and the 0 of the metric that lets an operator discard an old secret.

## Measured

Three nodes on six cores, data in memory, one run each. 48 clients each wrote every 30 ms, and the table has their longest wait.

| | All headers first | In slices |
|---|---|---|
| From the start until every shard takes writes | 3.5 s | 1.3 s |
| A node is frozen | 2.09 s | 1.12 s |
| The 3 s after it wakes | 2.11 s | 0.04 s |
| A node is stopped | 1.40 s | 0.08 s |
| The first list after a start | 0.5 s | 5.0 s |

With 578,000 spaces, the frozen node cost 2.33 and 1.12 s, and the stop 0.83 and 0.24 s. There the start took 2.7 and 4.0 s. Both times the slower start was the first after
loading, so the first row shows little.

Idle, a node used under 2% of a core and 350 to 400 MiB. `tidewell spaces --failing` took 43 ms. A page of 1,000 took 93 ms for spaces and 140 ms for usage, and the command listed 11,111
spaces in 1.8 s, so all would take three minutes.

The main job, with 900 spaces at 10,000 events a second for 10 s, took 284 µs of CPU time for an event beside the million and 280 alone. Its p99 was 24.6 and 23.0 ms.

**Under load, the 1.5 s are missed.** These are runs of `--fault silent` at 8,000 events a second:

| Idle spaces | Longest wait | Refused |
|---|---|---|
| None | 1.46 s | 0 |
| A million, made through the API, after a restart | 1.89 s | 0 |
| The same, seconds after the last was made | 11.7 s | 41,930 |
| A million copies, on a build that shed shards too readily | 2.28 s | 24,298 |

In the second run one survivor won both of the silent node's shards. In the third, one won three and so led five. It lagged, and handed all five to the other, which was overloaded in turn.
Each such move begins the scan again. How much of the wait is the scan, and how much the leases that the newest spaces still had, was not traced.

## A wrong guess

The first loader made 600 spaces a second on a crowded machine, so for the first table and the main job 22,000 were made through the API, and a temporary change had the leaders copy their rows under further names.
That was needless: on six free cores, `tidewell-lab bench --idle-spaces` made a million in under three minutes.

## What is left

The scan now [slows down on a full lane](bugs/a-new-leaders-scan-held-up-clients.md). A split was not timed.

A shard is not split for its number of spaces. From about 400,000 in one, a list or backup just after a change of leader can run out of time and must be repeated.
