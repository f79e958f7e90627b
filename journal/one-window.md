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
| Earlier runs refused a quarter of `cold`'s burst. | By reading, a few dear waves raised the estimate of its backlog above 10 s of work. The model does the same. | The estimate is the mean since its waits became long, and the bound is 15 s. |

Two tries did nothing for the refusals that outlast a flood 300 ms from its executor: longer waits in proportion to the round trip, and sparing a queue that had been empty within one. In the model, 31 calls of 18,000 are still refused in the second and third second.

**It is hardly less code.** Two loops are gone, but the folder has 80 constants against 88, and about 140 more lines. Time for background work and the limit for a single space are as they were, and have 26 of those constants.

## Figures

