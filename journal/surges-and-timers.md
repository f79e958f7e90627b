# Surges, and a million timers

This replaces the lane's half of [the earlier controller](admission.md): its room, its base delay and its trials. "The model" is the lane in
`store/src/admission/tests.rs`. Real runs are of `tidewell --scale 0.05 --doc-scale 0.05 --client shared`, with three nodes on three cores of a shared VM and data
in memory. Its load average was about 200, and the same cores completed from 12,000 to 22,000 events a second from one run to the next. So they show shapes.

## The problem

- Timers fired outside admission, a thousand for each shard every 10 ms, ahead of all handlers. A million in a minute took other tenants from 6,000 events a second to under 600.
- Under five times the load, accepted events had a p99 of 3.4 s, and tenants whose load never rose had a quarter refused. Everything was accepted for 3 s before a limit began.

## Whom to refuse

| Option | Verdict |
|---|---|
| Equal shares of CPU time | *Calculated.* With 450 steady spaces at 6,000 a second and 450 others at 24,000, both by Zipf, a share is about 15 events a second. The largest steady tenant has 870, and together they would lose half. |
| Equal shares of what is left, after each space's usual rate | Built. A token bucket for each space, whose rate is learned only while no excess waits. |

The buckets count rows and kilobytes, since a run takes longer on a crowded machine, and a steady tenant would seem to grow. Four mistakes on the way:

- Learning from calls as they *arrived* made the first 150 ms of a surge usual. In the model, spaces whose events cost ten times as much then got 400 events to the others' 480. It learns from what is admitted.
- Buckets that filled by time alone let all spaces that had lately been loaded with data pass as usual: 3,000 cold events on a lane at the onset. They now fill by their own rate, and a space that has stopped starts anew.
- Buckets that were also spent in calm times were still empty after 12 s, and 0.1% of steady posts were refused. Calm calls are now free, and a space a little over its rate waits longer and goes first.
- The factor by which a space may exceed its rate fell after any long delay, and took 10 s to recover, in which steady tenants were refused while the surge got 10,000 a second. It now falls only while excess gets next to nothing.

## How much to let in

| Option | Verdict |
|---|---|
| A rate, as a falling function of the delay | Reasoned about. It needs no state, but chokes a lane whose delay has other causes, and its constants fit only one speed. |
| A window, steered by the whole wait above a base | The earlier design. Most of its code told distance from queues. |
| A window of unfinished CPU time, steered by the executors' wait for their thread | Built. The least window keeps a lane's own executor busy at any speed, so the steering matters only for distant executors and for loads. |

Steps of an eighth up and a quarter down swung at a distance of 80 ms, and the model completed 71 to 88%. Steps by Little's law, spread over two round trips, complete over 95%.
A geometric mean of the waits would hide the one large steady space that falls behind, so it is the plain mean over events.

**A lane must not take all that it can get.** With excess filling every lane, the kernel gave each the same, and the lane with the largest steady tenant needed more: 5,465 of their requests were refused in 10 s,
and the accepted had a p99 of 2 s. In a surge, a lane's waits for a core now count against it several times. The next run had 131 and 150 ms, at 8,000 a second and not 9,000, with the cores 85% busy and not 98%.

## When to begin

The p99 counts from the first moment, so only about 0.3 s of the events of a 30 s surge may be slow. But a burst looks the same at first.

| Option | Verdict |
|---|---|
| Refuse after about a second | The steady state had a p99 of 100 to 135 ms, and the whole run 890. |
| Refuse after 250 ms | Built, and taken back. It refused a second at three times the peak, and the backlog of any stall. |
| Serve the newest first | Reasoned about. It reorders a space's posts. |
| Protect usual work as soon as a queue piles up, and refuse after 1.1 s | Built. Only the excess that fits beside usual work is then late: by calculation 0.7% of such a surge, if a quarter of the lane was spare. |

**The price is the p99 of a short surge, which now misses its 250 ms.** With refusals after 250 ms, three runs on six quiet cores had 143, 295 and 216 ms. With 1.1 s, on three shared cores at 7,000 events a second,
a surge of 25 s had 484 ms, and one of 42 s, with the trials below, 504. They refused 6 and 4 steady requests. The generator ran out of room for requests in both, and we did not separate the onset from the rest.
We chose this side because stalls and bursts are common, and refusing them fails work that the cluster can carry.

"Piles up" first meant "grows". But clients have only so many requests under way, the generator 16,000 and the npm package 4,096, so a flood's queue soon stops growing.
It now means that the queue is not shrinking. A lane learns usual rates at all other times, so also while it works off a backlog.

## Refusals that kept themselves going

Three nodes of one core ran handlers of about 6 ms at 65 to 70% of their peak, over HTTP, and were all stopped for a second.

| | Refused in the 8 s around the stall | In the next 5 s | Steady posts refused beside a fivefold surge |
|---|---|---|---|
| The earlier controller | 0 | 0 | 24% |
| This one, at first | 25% | 27% | 47% |
| Refusing later, and giving way only beside usual work | 0 | 0 | 7%, while [shards went round the nodes](bugs/every-slow-node-was-starved.md) |

A lane that refuses gives way to other threads. It then finishes less than the load, so it goes on refusing, and learns nothing. It now gives way only if it has had usual work
for some seconds, and for 200 ms in every 1,500 it tries whether all would fit.

## What a refusal costs

About 12 µs on the threads that serve sockets, in a flat profile, which at five times the load is a fifth of all CPU time: nearly all that was spare. A gateway now passes on
only twice what the leader takes of a flooding space, as clients do in adaptive throttling, and answers the rest from a prepared text. That made it about 7 µs. Both are estimates, from those threads' time less a guess for the accepted.
A 429 also names the leader now, or a client that is always refused would cost two nodes each time.

## Timers and builds

They get what leaves the lane 60% busy by the clock, so a wait for a core counts, and at least 8% by estimated cost. When they fall behind, a space's timers fire in batches, which are cheaper.
Each firing scanned for the timers of removed programs, which nearly never exist; the space's cache now remembers that. A cancel was already judged by the events' stamps, so a late timer gives it no more time.

With a level of 70%, a million timers at once beside 15,000 events a second on six cores were all handled in 36 s. The others' p99 went from 28 to 50 ms, and nothing was refused. That left
much time and little margin, hence 60%. An earlier run, on cores that compilers were using too, took 98 s, and 4% of the others' events were refused.

## Figures

These are of refusals after 250 ms, and predate the last point of the next section. The peak was assumed to be 10,700, and not measured beside each run. Every answer was right.

| `--fault surge --rate 8000`, 30 s | Completed | p99 of the accepted | Steady requests refused, of 307,000 | p99 afterwards |
|---|---|---|---|---|
| First run | 9,189/s, 86% | 241 ms | 3 | 61 ms |
| Second | 10,225/s, 96% | 131 ms | 1 | 26 ms |
| Third | 13,771/s, 129% | 99 ms | 0 | 24 ms |

- A million timers within a minute, beside 15,000 events a second on six cores: handled in 86 s, with the others' p99 from 40 to 57 ms and no refusal. With one core for each node and 6,000 a second
  they took 65 s, and the median second's p99 went from 22 to 28 ms. But the worst was 3.7 s, and 2% of the others' events were missed. One node led five of the six shards when the timers fell due, and the misses that we sampled ended once that had evened out.
- Nodes of one core, whose handlers let them finish about 127 events a second each: at 58% of that, five times the load left a p99 of 125 ms, and one of 5,500 steady posts refused.
  Before the changes above, three runs that began with the cores about 90% busy refused 5 to 7% before any surge, and 14 to 35% of the steady posts during it.

## What the model caught

- A turn's place saturated at zero, so that early in a surge all advantages were equal, and a client that seldom retries was kept out.
- One admitted call counted as a rate. A thousand spaces with one event each then held most of a slow lane as usual.
- The lane's busy share was read before it had faded, and so was a sixth too high.
- A gateway counted what it had passed on before it knew of the flood, and then passed on nothing for four seconds.
- It then passed posts on in bursts, and a space got a seventh of what its leader would have taken. A leaky bucket now spreads them.
- A space's first post during a surge was refused sooner than a steady tenant's excess, and its test had been eased to pass. A review by another model put the test back.

## What is left

- A surge into one space alone passes the window, since one backlog counts for only 6 ms. It is limited after 3 s, as before, and its accepted events are slow.
- In the model, a flood whose executor is 150 ms away has a p99 of up to 300 ms. The old controller kept it under 250. `known_issue_a_flood_far_from_its_executor_…` has that limit.
- In the model, the neighbour of 30 floods waits 20 ms in four seconds of forty. With refusals after 250 ms it never waited over 10. `known_issue_the_neighbour_of_floods_…` has that limit.
- Usual rates go along with a planned move, but are lost when a leader fails.
- Backlogs of effects and triggers are still paced by the executor (`scheduler/spare.rs`), and an executor without a store does not hold back its builds.
- Nothing sees a queue in front of the threads that serve sockets. Over HTTP, a refusal still costs its whole exchange.
- It is more code than what it replaces.
