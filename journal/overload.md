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

The second row misses the 90% that we want. A refusal still costs its HTTP exchange, on the cores that the admitted
events need, and the generator ran out of connections. We have not measured how the loss divides between the two.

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
even on an idle cluster. A program can also still multiply unslowed, by sending two events that each set one timer of a
second. It then doubles once a second, up to the limits on its backlog. The 1,000 is a first guess.

## What the audit of bounds found

- Clients could open connections until the store had no file left to write. They now get three quarters.
- One space could take all compile slots, or fill the readers' queue ahead of other spaces' loads.
- Each led shard had a cache of a fixed share, so the total grew with the number of shards.
- Long runs could take all the room for paused runs, and then no run started. A run now gets one slice regardless.
- A paused run was counted as 256 KiB. Executors with a few megabytes of documents peaked at 762 MiB, which fits
  about 600 KiB for each. Counted as 640 KiB, they peaked at 535 MiB.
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
