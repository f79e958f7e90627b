# A node's costs follow its load

## The problem

On [nine machines](nine-machines.md) an event took 859 µs of a machine, against 371 on three busy ones. One node's metrics there showed why. At 2,400 events a second it ticked every 3.7 ms,
and made 2,860 writes to other nodes and 650 syncs a second. An event took 4.6 packets and 5.6 context switches.

A profile at such a load is flat: apart from copying memory, no function of ours has 2% of a thread that serves sockets or Raft. Each waking finds cold caches, and so the same request takes 88 µs there and 24 on a busy node.
**So the thing to cut is the number of wakings and packets, and not instructions.**

## The roofline

For one of nine nodes at 2,800 events a second, with the service's watchers, in a second. The floor assumes a tick of 10 ms, which the limit of 50 ms leaves room for.

| Term | Measured | Floor | Why |
|---|---|---|---|
| Writes for commits | 800 | 200 | An append and its answer for each tick. The third copy rides along. |
| Writes for effects, receipts and pushes | 1,500, by difference | 400 | Eight peers, each every 20 ms |
| Writes that renew watches | 500, by reckoning | 16 | One call and one answer for each peer |
| Syncs | 650 | 200 | Its own tick, and that of the leader that needs it |
| Writes of answers | | 300 | One for each client and tick |
| Writes of updates | 2,400 | 2,000 | Each is for another connection, and the client's machine acknowledges it. |
| Packets for an event, in and out | 4.6 | about 2.7 | Updates and their acknowledgements are 1.5 of those, and the posts 0.5. |
| Switches for an event | 5.6 | about 1.5 | Four for the lanes, six for Raft, six for the log and its disk, and ten for sockets in each tick, and the updates |

`bench` now reports all of these for each event, also for a running cluster, from `/metrics`.

## Method

Optimised builds without LTO ran `tidewell --doc-scale 0.005` on a VM whose other cores were overloaded by compilers. Each node had cores of its own. A throw-away build changed one setting every 3 s
within a run, three or four times each, so the machine's drift cancels. Loopback charges little for a packet, so the counts matter more than the times.
CPU is that of the threads that an event passes. Latencies are the medians of the seconds' figures, in ms. Every run had all answers right.

## Each change by itself

| Change | Set-up, events a second | µs an event | TCP segments sent | p50 | p99 |
|---|---|---|---|---|---|
| **A tick of 9 ms** in place of 5 | Eight nodes of one core, 4,800, watchers | 892 → 740 | 6.1 → 5.0 | 9.7 → 12.5 | 22 → 22 |
| The same, 10 in place of 4.5 | Three of two cores, 4,200, watchers | 628 → 497 | 3.4 → 2.8 | 7.9 → 11.2 | 30 → 26 |
| **Effects, receipts and pushes gather** | Eight of one core, tick 5 ms | 951 → 947 | 6.7 → 6.3 | 7.6 → 8.2 | 16 → 19 |
| The same | Six of one core, 6,600, tick 6 ms | 506 → 501 | 3.24 → 3.06 | 9.6 → 9.6 | 21 → 20 |
| **No echo** | The same | 516 → 501 | 3.27 → 3.06 | 9.1 → 9.6 | 18 → 20 |
| **The Raft thread sleeps through early proposals** | Two of four cores, 5,600 | Raft 60 → 57 | | 12.6 → 12.5 | |
| **Clients' threads rest** for a quarter of a tick | Three of two cores, 6,000 over HTTP | 457 → 421 | | 6.2 → 7.5 | 15 → 18 |
| The same | Eight of one core, shared | 947 → 892 | | 8.6 → 9.7 | 17 → 22 |
| The same | Two of four cores, shared | 546 → 544 | | 12.5 → 13.5 | 25 → 27 |
| **One thread for clients** in place of two; a pair of runs | One of four cores, 6,000 over HTTP | That thread 60 → 39 | | 9.2 → 9.7 | 25 → 25 |

**The period is the largest lever,** at about 30 µs for each ms of median latency. On one machine a commit takes about 1 ms, and a longer tick would be most of the wait. Between machines the client and the follower each add a round trip
anyway, and packets are dear. So a busy node's floor is now four times what its commits take beyond their syncs, between 3 and 10 ms. Nodes of one or two cores could never keep enough cores busy to reach the longer period of a crowded machine, and now do.

**Gathering** (`node/cores/gathering.rs`) holds what no commit waits for. It goes with anything else for its node, and otherwise all together, after half a period for each peer and at most 8 ms.
That was 20 ms in these runs, and too long: on twelve machines, effects then missed their 100 ms even where commits took 52. Under a tick of 10 ms or more, a node now writes to each peer about once a tick, so the floor of 400 above is not reached.
One-core nodes have three events in a tick, so there was little to gather in these runs. All channels of a node's watches are now renewed at the same moment, which was not timed alone.

**The echo** lets a leader sync while its follower does. A leader whose syncs take under an eighth of its period now asks for none, and syncs once the follower has answered. Raft and the check of the time already allowed that, for the spare follower.

**Rests** gain about as much for each ms of latency as the period does, and most of that in the first half millisecond. So they are an eighth of a tick. They need the links on a thread of their own, or each commit would wait for two of them.

**Fewer threads.** A thread of tokio that finds two tasks wakes another, so two threads had 0.79 switches for an event and one had 0.29. A node now has one for clients for every three cores, and one for links for every six.
The price: on four cores, HTTP is capped near 25,000 requests a second, and one very large body holds up the other clients for some milliseconds. It no longer holds up the links.

**The spare follower is called in sooner** (`node/cores/commits.rs`): after twice the usual commit and 2 ms, where it was 20 to 30 ms. Half of a commit's seventeen or so hops are on the follower's machine, and a host may take any of its cores away.
Pausing whole nodes for 25 ms showed no difference at the p99, which the paused node's own events decide. Nor did two further pairs of runs, which the machine's noise swamped. So this rests on reasoning.

**All together,** with the 20 ms and with the same days' work on the lanes, nine nodes of one core had 6,300 events a second and 15,000 watchers. It is one run each, in turn.

| | µs an event | Switches | Writes to nodes | TCP segments, in and out | Commit p99 | Effect p99 | Update p99 |
|---|---|---|---|---|---|---|---|
| `1b8253b4` | 684 | 8.8 | 1.33 | 8.1 | 24 | 39 | 23 |
| Afterwards | 572 | 7.1 | 0.83 | 6.7 | 28 | 60 | 38 |

## By the tick, or at once

Two nodes of four cores had 12,000 events a second, which kept them about half busy. A period of 0 is what the commit "Trial: seal at once while cores are idle" does at that load.

| Period, ms | 0 | 2 | 3 | 4.5 | 7 | 10 |
|---|---|---|---|---|---|---|
| p50 | 4.2 | 5.8 | 6.8 | 8.5 | 11.2 | 14.2 |
| p99 | 11.3 | 13.4 | 14.9 | 20.0 | 22.7 | 29.4 |
| µs an event | 390 | 327 | 294 | 281 | 246 | 213 |
| Switches | 4.8 | 2.2 | 1.6 | 1.3 | 0.9 | 0.6 |
| TCP segments sent | 1.86 | 0.55 | 0.41 | 0.32 | 0.27 | 0.25 |

The p99 is about 10 ms and two periods. Sealing at once has the best latency, but for 3.6 ms less than a tick of 3 it takes a third more CPU and 4.5 times the packets. At half the peak it would thus fill
the cores that it needs idle, and between machines it would be dearer still. **So the tick stays, and is shorter:** its floor is 3 ms in place of 4.5, and the long period of a crowded machine sets in between 55 and 80% of the cores, in place of 45 and 75.

## Tried and dropped

| Attempt | Outcome, at a tick of 10 ms on three nodes of two cores |
|---|---|
| An extra tick for a lane that has just missed one | p50 11.6 against 11.2, and p99 33 against 26 |
| A tick that waits half a period for late lanes, in place of an eighth | 3% less CPU, and p99 57 against 26, in a noisy run |

## Reasoned about, and not built

- **Running Raft on whichever thread brings its input** would spare four of those seventeen hops. But applying a large entry would then hold up the links or the next sync.
- **A least time between two updates on one connection.** The service has seven a second on each, so 40 ms would spare a quarter of them, and take most of the limit's slack.

## What is still missed

**Bytes between nodes stay at 2.85 KB an event,** against a target of 1.8. Of those, 2,780 are the log's entries on their way to two followers, and 70 are effects. The service's watchers add 550.
Nothing was built for it. With deltas in the log, a35585d0 sent 1.93 to 1.96 KB, for 5 to 7 µs more of the Raft threads. A delta on the link alone can save no more than that, and costs more: the follower must make the whole value again and compress it for its log.
It would also need a base that both ends are known to have, which means a cache of 30 s of documents for each link, or a read of the follower's state before each append. In the nine machines' profile, the tunnel's time went to packets and wakings, and under a twentieth of it to copying bytes.

**An idle node takes about an eighth more CPU** than at a35585d0: 1.2 to 1.4% of a core against 1.0 to 1.2, in two pairs of runs on a crowded machine. It has four times the shards to look at. While membership ran on the clients' thread it was 1.6, so that moved to the links'.

**`tenant` still fills its lane.** On one node of eight cores, beside compilers, commits had a p99 of 120 ms and updates of 159, where a35585d0 had 276 and 321. Other spaces' p99 was 45 to 56 ms, against 15 to 28 alone. All watches were current 4.6 s after a reconnect.
The threads for clients and watchers took a fifth of a core each, so the distance is [the lane's](a-large-tenant.md#what-is-left). A failover was not run.

## Wrong guesses

- That the kernel was most of what the sockets' threads cost at a moderate load. It is under a quarter.
- That a rest could be taken on the threads that also read the links. That added 2.8 ms to the median for a rest of 1 ms.
