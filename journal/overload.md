# Overload and bad neighbours

Figures are from one shared 32-core VM, with the nodes on two or four cores and the machine's load average
between 30 and 170. They are single runs, and show shapes, not limits.

## The problem

The first rule refused posts when an executor's mean wait for its thread passed 2 s. An overloaded `hot` run
reached waits of 7 s without one 429. Our reading, which we did not trace: the generator has 16,000 connections, so
at 10,000 events a second the queue inside the cluster stops growing at 1.6 s, and the rest waits outside. Real
clients have a limit too. **A queue that stands is overload, even if it does not grow.**

The rule also saw only one stage, and refused all of an executor's spaces or none. Beside 16 spaces of multiplying
sends, 489 of an innocent workload's 5,053 posts were refused or lost.

## What to refuse by

| Option | Verdict |
|---|---|
| The executor's wait, with a lower threshold | Reasoned about. Blind to the store and the log, and blames every space. |
| The age of a space's oldest event | Reasoned about. One program parked on a load would shut its whole space. |
| A count of pending events | Reasoned about. 8,000 is a fine burst for one space, while 9,000 spaces with two each are overload. |
| **The wait of the events that commit, for each space** | Built. It covers all stages after acceptance, parked events give no sign, and it needs no message. Executors serve spaces in turn, so it is the greedy that wait. |

As in CoDel, a long wait must stand for a while, here 3 s without shrinking by a fifth. That lets a burst and a
failover's backlog through. After that the wait is held short. A few slow events get more patience than a crowd.

The first version held the wait at 100 ms and stayed on for 5 s after any event that slow. On a busy machine it
never let go, and refused 13% of a load with a median of 40 ms. It is now 200 ms and 3 s. Moving the lease
also reset it, and the backlog was 15,000 again three seconds later; a strained space now stays so through a move.

Two stages come before acceptance and have rules of their own. A store's thread takes 128 new calls a shard in a
round, and serves the rest a space at a time. A gateway whose timers ran late gave all spaces one falling quota,
which [a limit on what is under way](failover.md#overload-that-no-space-causes) has since replaced.

| Twice the peak | At peak | At twice that | p99 of the admitted |
|---|---|---|---|
| `hot`, 50 KB read whole: one handler thread is the limit | 938/s | 1,058/s | 0.8 s |
| `counter`, five nodes on two cores: everything is | 9,221/s | 5,638/s | 3.4 s |

The second row missed the 90% that we want. A refusal still costs its HTTP exchange, on the cores that the admitted
events need, and the generator ran out of connections.

## Twice the load, over thousands of spaces

With [a limit for each space](failover.md#overload-that-no-space-causes), `tidewell` offered 30,000 a second completed 79–90% of the best
that a ladder had. We expected the loss to lie in parsing and forwarding what was then refused. But the profile of the threads that serve
sockets, 35% of all CPU time, was flat except for two entries: switching tasks and waking others, at 7% of all time together.

`tidewell --scale 0.5 --doc-scale 0.01` on six cores, offered 26,000 events and 2,600 writes a second. Other work disturbed the machine, so a
temporary switch changed the rule every 3 s within one run. These are the posts and writes completed a second in three rounds, as the nodes counted them.

| Rule | Completed | Mean wait, ms | Over 500 ms |
|---|---|---|---|
| Nearly equal shares for all spaces | 14,603, 11,987, 11,763 | 270–340 | 7–11% |
| One pool, of which a space may hold 16 for each free seat | 14,671, 11,319, 11,546 | 220–270 | 5–6% |
| The pool, with waits held at 300 ms instead of 200 | 15,804, 13,629, 13,889 | 320–390 | 12–19% |
| The pool, and the socket threads rest 1 ms when they run out of work | 16,248, 15,932, 14,134 | 200–250 | 4–9% |

- **The rest gained 11–41%.** Without it a thread wakes for each request, and takes a core from a store or a handler. A thread now rests only if it has just refused something.
- **Equal shares were no slower than the pool**, against our guess that the busiest spaces' events are so much cheaper. An earlier run, with one round of 7 s each,
  admitted 52% with equal shares, 58% with no regard to spaces and 45% with the pool, which is noise. The pool stayed because its waits were shorter, and because
  equal shares refuse nearly everything of the popular spaces when all spaces double their load.
- **Shorter queues cost throughput.** Held at 100 ms, that run admitted 34%, since batches shrink. So admitted events are not fast: their median is about 200 ms.
- With the pool, stores refused another 2,000 to 5,000 posts a second, for the busiest spaces. A node now refuses those itself for the rest of its 100 ms window.
  That and refusing before parsing were not measured alone.
- Lifting a futile limit for a minute only at the second time, in case the first was a stall, failed the test of a slow disk. It was dropped.

A second such run, offered 32,000, chose the length of the rest. Longer ones were not tried, since Raft's messages wait for the same thread.

| Rest | Completed, in four rounds | Mean wait, ms |
|---|---|---|
| 1 ms | 15,659, 13,306, 16,065, 15,591 | 240–330 |
| 2 ms | 16,294, 14,896, 16,998, 17,608 | 220–230 |
| 2 ms, with waits held at 250 ms | 15,186, 16,703, 17,783, 18,808 | 250–320 |
| **4 ms** | 15,979, 19,591, 19,160, 20,255 | 190–250 |

These are whole runs of `--fault overload` at the same size, with stages of 8 to 10 s. They count events alone. Every answer was right, and every miss was a 429.

| Rest | Warm-up | Saturated: offered, completed | Overloaded: offered, completed | Share | p99 of the admitted |
|---|---|---|---|---|---|
| 1 ms | 7 s | 16,000, 15,423 | 32,000, 15,554 | 101% | 4.0 s |
| 1 ms | 8 s | 20,000, 15,018 | 24,000, 13,976 | 93% | 0.9 s |
| 1 ms | 12 s | 16,000, 15,497 | 32,000, 13,624 | 88% | 1.0 s |
| **4 ms** | 10 s | 21,000, 15,164 | 32,000, 15,516 | 102% | 0.8 s |

**The first seconds of a flood are slow.** Nothing is refused for 3 s, in which the generator runs out of its 16,000 connections and queues the rest itself.
In the first row that backlog reached into the measured time, and a few events waited for up to 16 s, which we did not trace. In the other rows the generator had connections to
spare, and used under 3 of its 8 cores. While nothing is refused, the deep queues make large batches, and a second can complete over a third more than the steady rate.
So a short stage overstates the peak.

The 3 s stay. Refusing sooner would refuse the bursts and failovers that must get through, and the limit on connections bounds what those seconds hold.

**A limit could outlive its pace.** It is lifted as futile when throughput is under half of what it was at its start. In a model of a flood, a cluster that slowed to 30% got
that verdict, refused nothing for a minute, and had waits of 10 s. A limit that has once kept waits short at its pace is now lifted only until the sign of overload returns,
which measures the pace anew. Starting a new limit at once was reasoned about: after a stall it would begin with almost no seats.

## Who gets in

A strained space refused posts while its oldest event was old. So it let in every client that asked before that event had aged, and then nobody for
10 to 30 s. In the simulator with the worst limits, 500 clients that retried every 100 ms kept one that retried every few seconds out, or let it in late, in 9 of 120 seeds.

| Option | Verdict |
|---|---|
| Limit the pending events to what the space finishes in the held wait | Built, and needed, but not enough: each place still goes to whoever asks next, so the slow client's chance is 0.3% a try (*calculated*). The limit is at least three waves, or a slow disk would shrink it to nothing. |
| Shares by user | Reasoned about. A backend sends all its requests with one token. |
| A line of numbered tickets | Reasoned about. A client is not there when its turn comes, and many never return. |
| Take the age from a UUIDv7 key | Reasoned about. It needs no table, but clients choose it. |
| **A request's limit grows with the time since its first refusal** | Built, in stores and gateways. Nothing is kept free, and the oldest request wins at its next try. 30 such seeds passed afterwards. |

Our first version for the gateway multiplied the space's share of the free seats. Its test showed that to be useless: with no seat free, any multiple is nothing.
Old repeats now get seats beyond the limit, which are counted apart, so that they take none from a quiet neighbour.

## Whose turn it is

With one line of spaces, an event waited for a slice of every endless loop on its thread, several times over. There
are now three: just woken, busy, and long runs. We first sorted spaces by whether a run had been preempted, and
that missed deep recursion, whose runs take about a millisecond and never use up a slice. Spaces are now also
sorted by how long their turns have taken.

p99 in ms of `counter --scale 0.02 --rate 1000`, beside 16 spaces of each kind, on four cores, with data in memory:

| Version | Load | Alone | Loop | Memory | Recursion | Derived | Output | Trigger | Timer | Fan-out |
|---|---|---|---|---|---|---|---|---|---|---|
| One line, two handler threads | 63 | 11 | 75 | 34 | 123 | 64 | 86 | 31 | 46 | refused |
| By preemption | 172 | 12 | 26 | 30 | 229 | 16 | 29 | 25 | 131 | 264 |
| Also by time | 49 | 12 | 20 | 27 | 24 | 14 | 23 | 18 | 35 | 1,987 |

**Multiplying sends still cost their neighbours much** after that. They keep every store's thread busy with honest work. Waves
are now at most 512 runs, and a store takes large waves and deliveries one at a time between all else. That ended
the refusals, and not the delay.

## Events that multiply

Refusing posts does nothing to a space that feeds itself. The difficulty is to slow it without trapping an honest
space: any limit that a backlog switches on, and that is below the honest rate, keeps itself on after one hiccup.

| Option | Verdict |
|---|---|
| A rate limit on deliveries that are many hops deep | Reasoned about. It caps honest pipelines. The benchmark's runaways are also posted to all the time, which should keep most hop counts low, so "many" would have to be about four. |
| A small window of deep rows in flight | Reasoned about. It still fills all spare CPU, and neighbours wait for the whole window at every hop. |
| A rate limit on any space with a standing backlog | Reasoned about. It is the trap above, for an inbox that is busy with other spaces' effects. |
| **A charge for each event that a run adds** | Built. Only runs four or more hops from a client pay, only for what they cause beyond one event, and only while 256 events wait in their space. A thread's spaces share 1,000 a second, so more runaways do not get more. |

`counter --rate 5000 --runaways fan-out` on nine cores, while the machine's other cores and its disk were busy:

| | p99 alone, ms | Beside them | p50 beside them | Cores used, alone and beside them |
|---|---|---|---|---|
| Before | 13 | 861 | 114 | 5.4, 8.5 |
| With the charge | 110; 21 | 55; 39 | 8.4; 5.9 | 5.9, 5.3; 5.3, 5.1 |

The price: an honest tree of work that is deeper than four levels and crowds one space grows by only 1,000 events a second,
even on an idle cluster. The 1,000 is a first guess.

At first a program could still double once a second, by sending two events that each set one timer. A long delay starts a new count
of hops, so no run was far, and none set more than one timer.

| Option | Verdict |
|---|---|
| Charge every timer that an effect's run sets | Reasoned about. It caps the common case of a deadline for each request, once the space is behind. |
| Count a timer's event as far from its client | Reasoned about. A periodic job that also sends one effect would pay, though nothing grows. |
| **Mark the events that descend from a timer, and let each timer that fires pay for one that they set** | Built. The mark is the top bit of the hops, set when the timer fires, so no stored row changed. In the test, 8,000 jobs that set themselves again in two steps never rest, and one that grows twentyfold does. |

A job whose timer fires in one space and is set again from another does pay there, while that space is behind.

## What the audit of bounds found

- Clients could open connections until the store had no file left to write. They now get three quarters.
- One space could take all compile slots, or fill the readers' queue ahead of other spaces' loads.
- Each led shard had a cache of a fixed share, so the total grew with the number of shards.
- Long runs could take all the room for paused runs, and then no run started. A run now gets one slice regardless.
- A paused run was counted as 256 KiB. Executors with a few megabytes of documents peaked at 762 MiB, which fits
  about 600 KiB for each. Counted as 640 KiB, they peaked at 535 MiB.
- The wait for compaction ended for good at RocksDB's first background error, since its count of them never falls. It now ends only
  for errors since the last write that succeeded: the next write either fails, or shows that RocksDB goes on.
- With `--memory 256MiB`, turning the allocator's huge pages off took a store from 221 to 152 MiB. We left them on.

A store on a real file system of 100 MB stopped with "cannot write to the disk" when it was full. The others went
on, with no wrong answer and a longest wait of 1.8 s. It refused to start while full, and recovered once there was room.

## A space that fills the disk

A periodic job that sets 8 MiB a run passed every limit, and a store whose disk is full stops. The manual only warned of it.

| Option | Verdict |
|---|---|
| An exact size in the header (*reasoned*) | A read for each overwritten row on the store's thread, and a migration. |
| RocksDB's estimate of the key range (*reasoned*) | Counts deleted rows until a compaction that may never come, so a space could stay full. |
| Refuse all writes when the disk is low (*reasoned*) | Punishes the neighbours, and a leader does not know its followers' disks. |
| An upper estimate, and a count only when it passes the limit | Chosen. An addition for each edit, and one small row for each MiB written. |

A fixed default would either not protect a small disk or stop a busy space whose keys and outcomes alone take gigabytes
a day, so it follows the disk.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Limits: hops**

A backlog of 64 or more events that are at least two hops from a client, or stem from a delayed send, runs only on spare capacity, and by itself gets no post refused. Posts to the same program wait behind it.

**Limits: a space's backlog**

| When | Then |
|---|---|
| 1,000,000 events are ahead of it | Other spaces' effects for it wait, and hold up their later ones for this space. A run of this space fails if it sends to it, and sends within the space more than once. At 2,000,000, so does another program's single send. |
