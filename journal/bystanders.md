# The bystanders of a surge

This follows [one window](one-window.md). "The model" is the lane in `store/src/admission/tests.rs`.

## The problem

A surge from some tenants had 25,271 events of others refused on a full node, and a few hundred on one that was three quarters full. We logged the account of each refused call, and each thread's time by the second, on one node of one core. There were four causes.

| Cause | Seen | Change | In the model |
|---|---|---|---|
| Small spaces got their credit for chance only while the lane was wholly free, which a busy one seldom is. | 30 to 100 refusals a second, all of spaces with under 5 calls a second and no credit | Any calm time gives it. A call's advantage goes by its space's recent number of excess calls, where it went by the one last gap. | With the next row: 151 and 704 refusals on lanes that are 75 and 90% full became none. |
| A surge's first 100 ms still counted as calm, and were learned. | The surging spaces had a usual rate of 406 a second, and so a right to a seventh of the core. | Excess raises the rate only once 250 ms of calm have followed it. | They learn nothing. |
| A flood whose clients have run out of requests stops growing. The usual calls then catch up, so the whole backlog seemed to shrink. | In three runs of four, refusals began after 1.95 s and not 1.1. By then 2,000 overdue calls had been accepted, and thousands of usual ones were refused for that. | The excess has a trend of its own. It counts if the lane cannot finish it before it is overdue. | No call is overdue, and no bystander refused. |
| Refusing takes CPU time. | See below. | None | |

### What went wrong on the way

- With all calls on probation, a space's rate lacked its last 250 ms for the whole surge, and 22 to 32 calls of large spaces were refused. Usual calls now count at once.
- Credit for a space that already had a backlog let that backlog grow on a slow lane, until the space's own limit refused 14 calls.
- The excess's own trend first refused 7,870 calls after a stall of a second, while the accepted backlog drained ahead of them. Three conditions by the calls that were *admitted* did not mend that. What counts is what *finishes*.

## Refusals that outlasted a distant flood

With the executor 300 ms away, refusals went on for 3 s after a flood. Two earlier tries had blamed the queue, which was in fact empty. Seven spaces had got limits of their own in the flood's first seconds.
Their events in transit filled those limits, which therefore always seemed needed. Such a limit now lapses if its events spend 200 ms or more elsewhere than in line for the thread. Adding each wave's travel to the room did nothing.

## On a real node

One node of one core ran `bench tidewell --scale 0.1 --doc-scale 0.02 --client shared --fault surge` for 15 s, before and after. The host was crowded, and the core's speed changed from run to run. Every answer was right.

| Steady events a second | Completed in all | Bystanders refused, before | After | Accepted p99 in ms, before | After |
|---|---|---|---|---|---|
| 4,000 | 6,009 and 6,468 | 20 | **0** | 409 | **150** |
| 4,000 | 4,940 and 4,660 | 1,082 | 51 | 1,696 | 694 |
| 3,500 | 4,032 and 3,854 | 7,593 | 731 | 1,681 | 453 |
| 4,000, while other work took part of the core | 1,791 and 2,433 | 58,321 | 59,140 | 134 | 180 |

So the target was met only in the one run in which the steady load was under three quarters of what the core then held. Without the third change, two runs refused 5,464 and 213, beside 13,691 and 12 before.

## What stands in the way

**A refusal costs 9 µs where an event costs about 160.** The clients' thread took 23% of a core while it refused 15,000 posts a second, against 10% before. Its profile is flat: no function has over a twelfth of it.
A surge of four times the steady load thus adds 36 µs to each steady event, so **bystanders can be spared only up to about four fifths of the peak.** Above that the usual traffic itself no longer fits.
Reading a flooding connection more slowly would cost nothing, but one connection can carry many tenants' posts.

**The first second is dearer still.** Until the flood is told from a burst, each of its posts goes all the way to the lane's queue, and its spaces are cold. Steady tenants then finished 2,600 events of 3,800, and waited up to 600 ms.

Admission still has about 80 constants, and this work added one. We did not try to reduce it to one window and one queue.
