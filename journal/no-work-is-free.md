# No work is free

Each space had its bounds, but thousands of spaces within their bounds could take a lane from those that had no part in their work. The rule is that work which no client waits for is charged what it takes, gets what events leave, and cannot starve.

## Sends that wait

[The bug](bugs/one-full-space-holds-up-others-effects.md) was a probe with a payload, once a second for each pair. These options were weighed by reasoning, and only the last was built.

| Option | Against it |
|---|---|
| Longer pauses for larger rows | The total still grows with the number of pairs, and a space that has room again waits for the longest pause. |
| Only a probe without a payload | It needs a new message, so it does nothing before `finalize`. And each pair still costs both lanes an edit each second. |
| Only a line for each target | It does nothing where thousands of targets are full, as on a nearly full disk. |
| **Both** | |

A line is for one program of a target, since a target can refuse one program's letters and take another's. Its pace doubles with each round trip once the target takes rows again, as in TCP's slow start, so a little room does not bring all payloads back at once.

A knock is never stored and moves no mark. If the target's mark is not where the source believes, it asks for the row, so all that follows a rollback or a lost answer goes the old way.

## Crowds

[The bug](bugs/a-shared-tick-stalls-steady-spaces.md) had two halves. Timers can wait in the store, but a broadcast's effects are never refused, so the executor has to bear them. These options were weighed by reasoning, and only the last was built.

| Option | Against it |
|---|---|
| Charge an owed stint by the clock | [Tried earlier](one-window.md): one stint that the kernel interrupts uses up the time of eighty. It also leaves a steady space's load or wave behind thousands of others. |
| Put all events that are no client's behind those that are | An ordinary send would wait for the whole broadcast. |
| Let the target's leader take a broadcast slowly | It needs a new answer, holds the courier's room, and does nothing for a backlog that a new executor finds. |
| **Go by the event's origin** | |

An event already names the first of its chain. All spaces whose newest events have one origin are a crowd, however many relays lie between, and so are all that timers have woken. Eight of a crowd are in the rota, and each that leaves lets another in, which is taken to be as slow as the others were. A space leaves its crowd once a client posts, writes or reads there.

A crowd is owed an eighth of the thread, and quick timers half, since their leader has paced them. An ordinary send is a crowd of one, and costs one entry in a hash map.

**What went wrong.** With only that, the test's steady trip still took 547 ms beside 600 cold spaces. A space has no events while it opens, and so no origin, and each answer to it earned a stint that did nothing. A space that is not open now gets none.

At first any crowd of quick runs was owed half. But only runs are timed, and not their waves. A broadcast whose 2,000 handlers each made 20 requests raised the p99 of steady spaces, which took 60% of the lane, to 926 and 689 ms in its two seconds. With an eighth it was 610 and 167, in one run on a crowded host.

**On real nodes** of one lane, eight steady spaces each posted five times a second, and each post sent an event to another of them. These are the longest waits in 20 s, in ms.

| Beside | The post | Its send |
|---|---|---|
| A broadcast to 3,000 spaces, at 10 ms each | 82 | 101 |
| Two of them, on a separate executor | 42 | 70 |
| A tick of 3,000 spaces, on a separate executor | 80 | 262 |
| A broadcast to 30,000 spaces, at 2 ms each | 108 | 401 |
| A tick of 30,000 spaces, at 2 ms each | 35 | 60 |

**What is left.** A broadcaster's posts are not slowed by its crowd's backlog until that reaches a space's limits. A space whose client posts runs its part of the crowd at once.

## Allowances

A core reads no clock, so it cannot time a step. But its lane's rounds are timed. So an allowance grants what its work was lately charged, plus whatever of the lane is unused below a level: 60% for timers, and 80% for requests and for upkeep. The estimates then matter only for the least share, which is 8% for each.

One allowance for all was rejected by reasoning, since whichever chore comes first in a tick would starve the others. Requests that clients' events make earn their own time, as their timers do.

**What went wrong.** A debt beyond 15 ms is forgiven, but still counted as charged, and was therefore granted next. Encrypting secrets anew, whose steps were priced six times too high, so took 97% of the test's lane. It still took 34% at first while chores were free on any lane under 60%. They are now free only under 30%.

Builds of indexes were not changed. A release that built one in 1,500 spaces raised the p99 of steady spaces, which took 60% of the lane, from 35 ms to 380.
