# A lane that finishes, and one window for all calls

This replaces the lane's half of [the last controller](surges-and-timers.md). "The model" is the lane in `store/src/admission/tests.rs`.

## The problem

Earlier measurements at a35585d0 showed two faults that fed each other.

- **A late lane stopped running events.** A round took in its whole inbox, and ran handlers for what was left of its slice. When the inputs had used that up, it ran one stint. One second after a takeover had 39 rounds, 2,771 acceptances and one finished event.
- **Usual calls bypassed the window,** and the window learned of delay only from finished events. So such a lane looked idle, refusals came 3 to 4 s late, and accepted events had a p99 of 3 to 5 s under twice the load.

## A lane always finishes work

| Option | Verdict |
|---|---|
| Handlers get twice the time that the round's inputs took | An earlier trial raised the worst second from 1 event to 869. Not kept, by reasoning: the time goes to whoever is in line, so one flood would halve what its neighbours can have. It also needs the driver's clock, so the simulator would not run it. |
| Every visit runs the rota, however late | An earlier trial halved the share of slow events. Not kept, by reasoning: beside an endless loop, each visit would pay a slice of 2 ms. |
| **A visit runs its own space, and other wakings are owed a stint** | Kept. |

A visit has a stint and 100 µs of runs for each item that it brings, and twelve more if its space was not behind. A space whose stints take over 500 µs is left to the rota. Whatever else wakes a quick space, such as a load's answer, earns the rota one stint, or two if events wait, and the round does not end before those are paid.

Our first form charged a stint by the time that it took. The test then failed on a crowded host, since one stint that the kernel interrupted used up the time of eighty. It is now charged by what its space's stints usually take.

Since a visit is now always whole, a round could last as long as its inbox. So after 25 ms its further posts join admission's queue, and later rounds take them as visits, 32 at a time.

## Admission

| Before | Now |
|---|---|
| Usual calls went on at once, up to a factor of trust that a loop lowered while accepted work was late | They pass the same window, first in line and with 40 ms more room, or 10 in a surge. |
| A lane knew only the waits of finished events | It also knows the age of the oldest space that could run. From 50 ms on it takes in seven eighths of what it finishes, and only usual calls. |
| Excess was judged by a gauge, a rule for piling up and a measure of demand | One rule judges both classes: how long their queue has lasted without shrinking. |
| A lane that waited for a core held back its excess, and tried every 1.5 s whether all would fit | It holds back only while another lane's usual work lacks a core. |
| Two buckets for each space, with withheld credit and credit for pauses | One bucket, a second deep. |

The queue has the two classes of mClock. Usual calls go by age, and a space with a full bucket counts as 250 ms older. So when all grow at once, those that have not grown go first.

**The age alone cannot be the window.** We reasoned about that first. A round can admit hundreds of handlers of 6 ms before any has aged, and a distant executor needs a round trip's worth of work under way. So the window still counts estimated CPU time, and the age overrules it.

**Usual calls cannot simply wait for room.** A burst is accepted whole after 1.5 s, since a caller takes a call for lost after 2.5 s. Its backlog would then shut out all neighbours. So they replace what finishes, as TCP's proportional rate reduction does, and the backlog still drains.

### What went wrong on the way

| Seen | Cause | Change |
|---|---|---|
| On a slow lane of the model, accepted events waited 1.1 s for good. | No backlog counts for over 6 ms, so 40 ms of room held seven of any length. Going by the mean wait changed nothing. | Usual calls have 10 ms more in a surge: 120 to 200 ms. |
| A lane that slowed fivefold took in 450 more events a second than it finished. | Finished events had the new cost, and waiting ones their space's old estimate. | A late lane charges each call at least what the last event cost. |
| On real nodes just over their peak, the p99 swung between 100 and 600 ms. | Refusals ended, and the queue got its 2 s of patience anew. | As in CoDel, they resume at once within 2 s. |
| In a surge's first two seconds, steady tenants got half of their rate, and waited 1.1 s. | Our reading, not traced: the fair queue prefers spaces that have had nothing, which are cold, and each was charged a fortieth of what it costs. | A space's first event counts for 2 ms more. Charging that to its turn too delayed a cold neighbour, so it counts only for room. |
| 150 ms from the executor, the model's p99 crept from 230 to 350 ms. | Equal turns and equal service never even out backlogs that chance has made unequal. | In a surge, a space that holds more than the mean pays double for a turn: under 250 ms. |
| A test on a starved host got 429 for two minutes at 30 events a second. | By reading: a late Raft thread closed the window at any load, and each refusal prolonged the surge. The model then did the same. | That delay counts only above about 256 calls a second. |
| One real surge halved the steady tenants' rate for two seconds, and then refused 4,664 of their requests. | Not traced, and five further onsets did not show it. The Raft thread's delay includes the lane's own round, and it closed the window for usual calls too. The model then refuses 16,005. | It holds back only excess. |
| Earlier runs refused a quarter of `cold`'s burst. | By reading, a few dear waves raised the estimate of its backlog above 10 s of work. The model does the same. | The estimate is the mean since its waits became long, and the bound is 15 s. |

Two tries did nothing for the refusals that outlast a flood 300 ms from its executor: longer waits in proportion to the round trip, and sparing a queue that had been empty within one. In the model, 31 calls of 18,000 are still refused in the second and third second.

**It is hardly less code.** Two loops are gone, but the folder has about 80 constants against 88, and about 170 more lines. Time for background work and the limit for a single space are as they were, and have 26 of those constants.

## Figures

All are of development builds with a35585d0's generator, on four cores of a shared VM whose load average was 80 to 570. The same core finished 3,200 to 6,900 events a second from one run to the next, so trust only large differences.
Runs took turns, and every answer was right. "New" predates the two changes for a late Raft thread, and except in the first table it also has that day's other changes, such as eight shards a store.

### Finishing alone

This is a35585d0 with only whole visits and owed stints, on three nodes of one core, `tidewell --scale 0.1 --doc-scale 0.05 --client shared`.

| | a35585d0 | With it |
|---|---|---|
| 4,000/s for 6 s, planner blind: p99, ms | 22, 801, 386 | 28, 19, 17 |
| Lanes' CPU there, µs an event | 228, 253, 258 | 203, 215, 203 |
| 6,000/s with one handover: p99, ms | 2,157 | 115 |
| 12,000/s: completed; p99 of the accepted | 7,853; 2,982 | 8,633; 2,988 |

So it ends the stalls, and does nothing for an overload's waits.

### With the window

| `--fault overload` | a35585d0 | New |
|---|---|---|
| Three nodes, 6,000 and then 12,000/s: completed | 7,918, 8,930, 8,926 | 10,289, 10,502, 8,572 |
| p99 of the accepted, ms | 5,157, 2,130, 3,226 | 920, 300, 265 |
| One node, 5,500 and then 11,000/s: completed | 4,744, 4,744, 3,214 | 4,463, 6,932, 5,667 |
| Of the first stage's rate | 101, 115, 98% | 91, 127, 109% |
| p99 of the accepted, ms | 466, 104, 3,584 | 87, 116, 99 |

One generator's core could not offer three nodes twice their peak. 12,000 is only a little over it, so the queue takes seconds to become long, and that onset falls within the 8 s that were measured. **Those runs miss the 250 ms.**

| `--fault surge`, one node, 3,300/s, 20 s | a35585d0 | New |
|---|---|---|
| Of the assumed peak | 85, 112, 97% | 113, 103, 97% |
| p99 of the accepted, ms | 731, 255, 214 | 245, 239, **818** |
| Steady requests refused | 55, 1, 10 | 0, 0, **4,664** |
| Two more pairs, while other work took up to a third of the core: steady refused | 29,392, 21,593 | 30,314, 1,749 |
| p99 of the accepted there | 4,981, 4,645 | 2,010, 406 |

Before the opening of a space was counted, three-node runs with a late generator refused 7 to 1,510 steady requests, with a p99 of 409 to 2,002. They were not repeated.

| `cold --others 10`, one node of two cores, three bursts | a35585d0 | New |
|---|---|---|
| Refused, of 8,000 | 608, 558, 0 | 0, 0, 0 |
| All answered after, s | 5.3, 8.0, 8.9 | 4.1, 4.1, 3.9 |
| The others' p99, from 7 to 10 ms | 33, 67, 48 | 52, 25, 34 |

**The 3 s and the doubling are missed.** One space runs on one lane, so admission cannot shorten its drain.

| Planted fault | Outcome |
|---|---|
| A late round only accepts, and runs one stint | Each of three seeds of `--late-lanes` fails, as does the direct test. |

## What is left

- The first seconds of an overload are slow, since a burst looks the same. In the model, twice the peak from all tenants gives a p99 of over 2 s in the third and fourth second, and then 90 ms.
- Overdue calls are accepted without room. If the lane slows fivefold, accepted events in the model wait up to a second until refusals have drained them.
- With a separate executor, a quiet neighbour of 30 floods still waits 20 ms in the model. On a lane with its own it waits 10.
- Giving way to another lane is tested only in the model and the simulator.
- Rounds by the tick against sealing at once was not built.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Limits: overload**

- Posts and writes wait before they are accepted, so that an accepted event runs soon. While a node refuses, those that it takes are answered within about 250 ms.
- A space's usual traffic, up to 1.5 times its rate of the last few seconds, goes first. Spaces get equal CPU time for whatever exceeds that.
- A short burst, such as a second at three times the peak, only waits, for 1.5 s at most. Once a queue has lasted 3 s without shrinking, the excess is refused. That begins sooner, from 1 s on, if the queue is full, it holds 3 s of work and its requests have waited 1.5 s, or a rise in traffic would harm the usual traffic.
- If the usual traffic alone is too much for over 2 s, some of that is refused too, first from the spaces that have grown most. Refusing a flood takes CPU time too, so keep a fifth of each node free to spare the others.
- Refusals end a second after they are no longer needed. They resume at once if the queue grows again within 2 s.
- Nodes do not add to an overload: they repeat a call to a busy node only after 2.5 s.
- A space that cannot keep up with its own events for 3 s shows as `overloaded` in `GET S`. It then takes only the posts that it can finish in about 100 ms.
- Events that only wait for documents to load are no overload.

Repeat a refused request under the same idempotency key, within 30 s at the same node. The longer it has been refused, the more room it gets, so the oldest gets in however often others ask. A node remembers about 250,000 refused requests, and a user's requests without a key count as one.
