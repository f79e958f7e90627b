# Where the time goes

The main job ran at full size: 40 million documents, 25,000 events a second and 60,000 watchers, on nine virtual machines of four cores, with three more as generators.
The build was `010f7265` with the probe of the commit "Trial: record each hand-over, and switch the tick's settings within a run". It is one run, and every answer was right. Times are in ms unless a unit is given.

**The typical event takes three times the limit, and the slowest 1% about as long as the limit.** These hosts were crowded. Even with nothing else running, they gave a bare log a p99 of 42 ms, where the target for whole events is 50.

## The table

| | Limit | Typical, or half of the machines | 90% | Slowest 1%, or the last machine |
|---|---|---|---|---|
| **Loading**, until a machine had written 99% of its rows | 72 s | 104 s | 105 s | 105 s |
| **An event**, from when it was due to its answer | 8, 44 and 188 | 22 | 70 | 236 |
| Of that, within the leader's node | | 13 | 25 | 104 |
| Its effect, as the generator polls for it | Twice an event's | 45 | | 387 |

| Within the leader's node, the mean of | The typical tenth | The slowest 1% | It waits for |
|---|---|---|---|
| From the clients' thread to the lane | 2.8 | 19 | The lane's rest, or a core |
| Acceptance, handler and wave, until the lane hands them in | 1.9 | 48 | The round's other events, or a core |
| Until the tick | 1.8 | 12 | The other lanes |
| The commit | 6.3 | 74 | Two crossings of 1.3, two syncs of 0.6, and eight threads that must wake |
| From Raft's thread to the clients' | 0.5 | 17 | A core |
| Outside the node, by difference: two crossings, and the generator | 9 | | The slowest 1% were sent 56 late, on average |

| Share of the servers' cores, % | Computing | Sending, and the rest of the kernel | Waiting for the disk | Withheld by the host | Idle |
|---|---|---|---|---|---|
| Loading | 33 | 38 | 2 | 6 | 21 |
| Events | 25 | 23 | 2 | 10 | 40 |

The tunnel that carries the network takes about half of the second column. Disks were busy for 15 to 36% of the time. While idle, the machines wait for the next tick and for each other's answers: no queue stands.
A node's threads waited for a core three quarters as long as they ran.

**Why the last ones were last: a slower machine.** One of the nine had 29% of its cores withheld in that minute, against 1 to 16% for the others. It had a tenth of the events, and 78% of the slowest 1%.
Every step was slow there, its syncs and its tunnel too. The machine with twice as many events, and 3% withheld, had 8%. One generator had half of its cores withheld. Loading has no tail, since its writers wait for the slowest machine all along.

## How the limits were counted

- **An event.** A script on each server did the least that a durable answer needs, in one thread. It took a datagram from a generator, sent 1.3 KB to two other servers, synced it, and answered once one of those had synced too.
  The generators sent 180 a second. The table has its p50, p90 and p99 during the same minute as the events, and so beside their load. On the idle machines they were 7, 17 and 42.
- **Loading** is bound by CPU. The limit is the time that the measured work would take with no core idle or withheld, so it says nothing of how small that work could be. The disks alone need 31 s, for 26 GB each.
- **The steps.** The probe writes the time of each hand-over of every post to a mapped file. The rows are of one minute, with 1.4 million events. The shares are from `/proc/stat`, and the threads' from `schedstat`.

## What the hosts do

A real-time thread on each core slept for 2 ms at a time. On a robbed machine, 9 to 14% of the time went in stalls of over 1 ms, and 0.2 to 2% in stalls of over 10. A stall is mostly one core's: in its middle, 1.2 of the other three stood too.
Three of the nine were so while idle, and which ones changed from minute to minute.

We suspected that the cost lies in waking a core that has halted. So a process of the lowest priority kept every core from halting. That made the p99 **seven times worse.** Our reading is that a host shares its cores fairly,
and serves a machine promptly only while it asks for less than its share. So on these hosts, the CPU time of an event sets the tail even when a third of the cores is idle.

## What shortens it

The probe switched settings on all machines every 3 s, eight times each, in random order. Hosts drift within seconds, so only the medians and the CPU are exact to a few percent.

| Setting | p50 | p90 | p99 | Effect p99 | Busy cores, % |
|---|---|---|---|---|---|
| As it was: a tick of 5 to 10 | 26.0 | 52 | 142 | 236 | 47 |
| **A tick of its own for a late lane** | 23.4 | 40 | 88 | 155 | 48 |
| **A tick of 4** | 19.4 | 39 | 101 | 156 | 52 |
| That, with no rests and no gathering | 19.0 | 40 | 101 | 150 | 54 |
| That tick, both followers at once, and echoes | 20.5 | 51 | 138 | 219 | 51 |
| Both followers at once, and echoes | 24.0 | 56 | 284 | 496 | 48 |
| Lanes that never rest | 25.1 | 59 | 132 | 200 | 48 |
| Lanes at nice 5 | 24.3 | 58 | 155 | 233 | 47 |
| A tick of 1, and all of the above but the last | 20.1 | 53 | 182 | 291 | 58 |

A second series of twelve turns each met worse hosts:

| Setting | p50 | p90 | p99 | Effect p99 | Busy cores, % |
|---|---|---|---|---|---|
| As it was | 23.4 | 53 | 255 | 422 | 48 |
| **A tick of 4, and one for a late lane** | 19.0 | 57 | 186 | 304 | 54 |
| A tick of 2, and one for a late lane | 17.7 | 51 | 201 | 329 | 59 |
| The second row, with the node kept to two cores | 22.7 | 109 | 515 | 696 | 52 |
| The second row, with cores that never halt | 56 | 575 | 1,389 | 1,511 | 90 |

So a busy node now ticks every one and a half round trips in place of four, and a lane that was at work when a tick went gets one of its own. [On one machine](costs-follow-load.md#tried-and-dropped) the latter had shown no gain, since no lane there loses its core for long.

## The busiest lane

The longest of the slow steps is the lane's. The most popular space has a tenth of all events, so its lane needs half of a core, and the slowest 1% of the cluster are mostly that space's.
In the stretches that we traced, the lane got 28 to 55% of the time in which it wanted to run, for 90 to 130 ms. Lanes waited for a core four fifths as long as they ran, although a third of the cores was idle.

A later run of `de6fabee`, with the new tick and a profile that no longer fitted, switched the threads' scheduling every 2 s, 24 times each. Five generators shared the load.
The hosts were worse again: they took 14% on average, and half or more of one server for three minutes. The idle bare log's p99 was 14 to 24.

| Setting | p50 | p90 | p99 | The lanes' wait for a core, µs an event |
|---|---|---|---|---|
| As it is | 18.2 | 47 | 191 | 228 |
| No short slices for the threads that a commit passes | 17.6 | 38 | 162 | 189 |
| Short slices for the lanes too | 17.8 | 41 | 157 | 231 |
| Lanes at nice -5 | 18.8 | 41 | 213 | 192 |
| The busiest lane has a core that no other thread of the node uses | 18.4 | 46 | 184 | 227 |
| Watchers and readers under `SCHED_BATCH` | 19.0 | 42 | 185 | 228 |
| A tick of 8 | 19.6 | 38 | 220 | 189 |

None is beyond the noise, so none was kept. A core of its own did not even shorten the wait. So the lane mostly waits behind the tunnel, or on a core that its host has withheld, and a node can choose neither.
Without short slices, a commit would wait at each hop for a lane that runs an endless loop.

We also suspected [turns](hot-document.md): a space that is behind takes one with most waves, and then fills each wave for 25 ms. One node of two cores had four spaces, 8,000 events a second and a real-time process that took 30% of its cores.
With 25, 6 and 2 ms, three runs each had a p99 of 32 to 40, 42 to 43, and 43 to 52. Larger waves share more derived values, and that outweighs their wait.

**What stands in the way** is thus that one space is one thread's work. On a robbed machine only a move helps it, and the next machine may be robbed next.

## The table again

`ebe86a06` has the new tick, a fresh profile and relief that heeds refusals. It ran on other machines of the same kind, with three generators of eight cores. The figures are of two minutes, and every answer was right.
**These hosts took 3% of the servers, where the first took 10%, so the two tables do not measure the change.** The typical event is still three times the limit, and the slowest 1% are under twice.

| | Limit | Typical | 90% | Slowest 1% |
|---|---|---|---|---|
| **An event**, from when it was due to its answer | 5, 12 and 33 | 15 | 30 | 59 |
| Of that, within the leader's node | | 9 | 18 | 31 |
| Its effect | Twice an event's | 32 | | 94 |

| Within the node, the mean of | To the lane | On the lane | Until the tick | The commit | To the clients' thread |
|---|---|---|---|---|---|
| The typical tenth | 1.7 | 1.2 | 1.0 | 4.9 | 0.3 |
| The slowest 1% | 7.0 | 18.6 | 2.5 | 14.0 | 2.3 |

The servers' cores computed for 28% of the time, sent for 29%, waited for the disk for 2%, were withheld for 3% and idled for 38%. Loading took the generators 95, 95 and 103 s.

**The last ones were a generator's.** Its host took 35% of it, and it was marked as late. Over five minutes its p99 was 73, and 116 for effects. The other two were within the limits, at 42 and 44, and 73 and 76. None missed an event.
Among the servers, the one with 9% withheld had half of the slowest 1%.

## Where an event's CPU goes

These are µs of a server for each event, from 20 s of samples on all nine. A core that is withheld charges whatever it was running, so they are about a fifth above the kernel's own counts.

| Lanes | The tunnel and its workers | Raft | Watchers | Clients | Log | Links | State | All else |
|---|---|---|---|---|---|---|---|---|
| 262 | 157 | 60 | 43 | 41 | 36 | 31 | 29 | 50 |

No function of ours has over 13. Waking other threads, and being woken, takes about 38 in all. A lane's round has two or three events at this load, and each finds cold caches: the lanes take 110 µs for an event when they are saturated.

## Wrong guesses

- That the machines' idle third was slack, and the remaining distance was therefore not CPU.
- That a second follower would cut the tail of commits. The slow commits are those of a robbed leader, and the extra work robs it further.
