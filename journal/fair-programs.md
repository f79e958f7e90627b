# Fairness among a space's programs

One program's backlog got its whole space refused, and a handler that spun kept all others waiting. The target: they are not refused, and their p99 is at most 100 ms.
`bench --fault backlog` and `--fault loops` give eight counters 200 posts a second beside such a program.

| The other program | Before: refused of 1,600, and p99 | After: p99 in three runs, with none refused |
|---|---|---|
| Keeps 200,000 events pending | 1,147; 25 ms | 37, 45, 40 ms |
| Its handler spins | 529; over 10 s | 41, 39, 41 ms |
| Its derived value spins | 0; 28 ms | 52, 46, 43 ms |
| Its trigger fires itself | 0; 10 ms | 21, 29, 21 ms |
| Its timer sets itself | 0; 28 ms | 20, 25, 57 ms |
| Its sends multiply | 443; 84 ms | 33, 32, 43 ms |

Three nodes had six cores of a busy machine, for stages of 7 s, beside `counter` at 1,000 events a second. The run before was not made in turn with the others, so differences of 20 ms say little: another gave 41, 18, 19 and 33 ms for the last four rows.
With two separate executors, the worst p99 was 70 ms.

The guess was that a loop costs the others a second. In an open loop it is worse: each program got one event for each of the loop's seconds, so they fell behind without bound.

## Whose backlog

| Option | Verdict |
|---|---|
| A stored count for each program | Reasoned about. It costs a row for each event, and a migration. |
| A limit of 100,000 for each program | Reasoned about. 4,000 programs could queue 400 million, and an overload that is spread over programs would never be refused. |
| **Hold the old limits against what is ahead of the new event** | Built. That is the sum over all lines of the lesser of their length and the program's own plus one. For one program, or equal ones, it is the old rule. The whole backlog grows only with the logarithm of the number of programs. |

The counts are in the leader's memory, from 1,024 pending events or the first limit on. A new leader reads 1,024 rows at each check, and puts the rest down to the long lines. The outbox is trimmed by number, unread, so its shares come from a sample.

An overloaded space has room for what it finishes in 100 ms, which beside a loop is three events. Two posts at once would be refused. So beside a line that has stood for 1.5 s, one that is under 250 ms old may have 256 events ahead. Without the first condition, an overload that is spread evenly would get such a burst each time that a line ran empty.

## Sends that multiply

Effects between two spaces arrive in order, also those of a space to itself. So a flood that waits in the outbox holds back every program's sends. With 50 sends a run, the outbox held up to 455,000 rows, and another program's sends were over 15 s late, long before the queue's limit.
Now such a backlog's next portion waits until the earlier sends have arrived, and its runs fail at a million pending events. The same flood then had at most 12,000 rows waiting, and stood at 1.0 million events. Other posts took at most 98 ms.
The cost: a job could fan out to 2 million events before, half of them in the outbox.

A new holder lists the whole backlog before it knows that a new event is the first of its program. Pages of 2,048 took up to 9 s for 700,000 events, beside three moves of the lease. With pages of 16,384, a kill of the leader at a million events cost 2.2 s in all. An index of the queue by program would end that wait, at a row for each event.

## Long runs

A handler keeps the thread for three slices, so that ordinary runs never spoil each other. Then it joins a line that shares half of the time. Shorter runs pay by deficit round robin.

- At first that line got a share for each of its runs. Many loops that start at once then made a newcomer wait for the square of their number, so it has a fixed half.
- An old rule resumed preempted runs before all else whenever there were two. With it, an event waited 600 slices behind 24 new loops. It now waits at most six for each.
- Long runs that write one document would all be thrown away whenever one ends. So losers start again one at a time.
- A turn kept all waves back until its run was in. Others' waves now pass while that is long.

**Writers of what a loop has read still wait for it,** since nothing tells it from an honest run that needs its shield. They get as long again afterwards. If the run ended at a limit, its program has no shield for 16 and then 128 times as long, so they are held for under 1% of the time in the end. An honest program with one such event may so wait half a minute with its next contested run.
In the first 30 s beside such a loop, 185 of 3,000 posts waited over 100 ms, and at most 1.1 s. Beside a followed value that spun, 87 did. None was refused.
The only way found to spare them wholly is to let a spoiled run go on, and keep its failure if it reaches the limit without another read. That is serializable, but the failure would rest on an older state than its commit follows, which the guarantees rule out. It was not built.

## Confined programs' triggers

| Option | Verdict |
|---|---|
| Limit their nested prefixes at the deploy | Reasoned about. One trigger still fails the deletion of 40 documents of 1 MiB. |
| List each event that does not fit, without its values | Reasoned about. 10,000 documents under 40 triggers do not fit as failures either. |
| The heaviest confined programs miss the commit, with one listed failure each | Built. Runs are still split first, and a program's own run still fails. But a review by another model found that a lone program with one trigger then missed that deletion for good, where 0.3.0 had refused it and lost nothing. Any writer could so hide changes from an audit. |
| The same, but only for commits that change at most 4 MiB | Built. Larger ones are refused as before. A miss took many triggers for each document, but was still an exception to the promise. |
| Queue each event at once, with a reference to one payload | Reasoned about. 10,000 small documents under 17 triggers still do not fit. |
| **Store each change of such a commit once, and make its events later** | Kept. It neither refuses nor misses a small commit. |

The commit stores its changes, and the triggers that are to hear of them, so a deploy in between changes nothing. Its leader then makes 256 KiB of events at a time, each time that the last have committed, and moves a cursor in the header in the same write.
A program that is owed events gets those of later commits in the same way, which keeps their order. The other programs get theirs at once. What is owed counts as pending, also against the limit of a million.
On one lane, a commit of 10,000 documents under 40 confined programs took 0.8 s. Its 400,000 events had each run once 17 s later, through a kill.

The first sketch had all of that program's later events wait too. But effects between two spaces arrive in order, so one that waited would hold up those for every other program. The promises order only a stream, so posts and effects may pass.
Making events only as the program takes them would spare the disk, but needs a cursor for each program. A program can already queue as much by sending to itself.

A review found one wrong event. Triggers are stored for a whole commit, so a derived value's first change, which spares its own program, reached that one if another program was owed it. A change now says that it is a first.
The review also made two tests wait for the queue to empty, since they would have missed a repeat of the last event.

## Whose outbox

The sample was the outbox's first 1,024 rows, which lie by target. So a program with 1,500 effects for early names was blamed for another's 500,000, and that one went free. A review by a model saw it, and a test confirmed it.
Now each target is weighed by its row numbers and sampled evenly, 128 targets at each check. HTTP requests have no such numbers, and are all read, 4,096 at each check. Nobody is refused before the first count is whole.

## Planted faults

`sim --crowded` caught each of these: the limit held against the whole space, an event left out of the counts, a long run that is not spoiled, either rest of a long run never ending, a program dropped as it sits out, and all runs failed at the limit. It also caught a portion that is never renewed after waiting for its sends.

## The rules in full

Programs take turns, so these limits count what is **ahead** of a program: all that it has pending, and of each other program's at most one more than that.
One program's backlog therefore gets no other refused.

| When | Then |
|---|---|
| 100,000 events or 500,000 undelivered effects are ahead of a program, or its space has an [overload](../docs/limits.md#overload) | Posts to it, and writes that fire its `onChange`, get 429. |
| 1,000,000 events are ahead of it | Other spaces' effects for it wait at their source, and so do their later ones for this space. A run of this space fails if it sends to it, and sends within the space more than once. At 2,000,000, so does another program's single send. |
| A run would take the space's undelivered effects past 1,000,000 | The run fails. A program that has under a tenth as many undelivered as another may go on to 1,100,000. |

A space's programs share its thread by CPU time. One with costly events gets fewer turns. A handler that has run for about 10 ms goes on beside
the others: all such handlers take turns, with half of the space's time between them.

A long run must start again if a document that it has read changes. After three such losses, the writers of those documents wait until it ends, and so do all
direct writes if it has lost to one. They then get as long before they wait for the next. If it has ended at a limit, they do not wait for that program for 16 times
as long, and from the second time on, or after a derived value, for 128 times. It runs meanwhile, but ends only if they leave its reads alone. A deploy lifts that.

After a failover, new events wait until the space's backlog has been listed, at about 16,000 events for each round trip to its store.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Limits: programs that share a space**

A space's programs share one thread by CPU time. Handlers that run for over about 10 ms let the others pass, and share half of that time. When many programs of a space lack their documents at once, as after a failover, a node of both roles runs their handlers on all its cores.

A run starts again if a document that it has read changes. After three such restarts, the writers of those documents wait for it, and so do all of clients' own writes if one was the cause. They wait much less often for a program whose runs end at a limit.
