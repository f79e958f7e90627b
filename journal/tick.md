# The tick

## The problem

A store shared entries, syncs and packets only once it was saturated. At 2,000 events a second each event had 2.6 entries, 3.2
syncs and 16 packets to itself. Four mechanisms tried to help, each with constants of its own: the gap between a store's rounds, the
log's pace, the links' pace, and trims that waited for company. All four are gone.

## What was tried

On three machines of four cores, with a round trip of about 3 ms. The settings at 16,000 events a second took turns every 3 s within one run, four
times each, since the machines drift more between runs than the settings differ. Those figures are medians, on the busiest node, from
a post's arrival to its answer.

| Period | Client's p50 at 500/s, ms | At 16,000/s: CPU of the process, and of the machine, % | Syncs a second | p50, ms | p99 of each turn, ms |
|---|---|---|---|---|---|
| Ticks get 2% of the cores | 14.8 | | | | |
| Ticks get 8% of what other work leaves | 7.2 | 260, 331 | 570 | 19.6 | 272, 118, 79, 525 |
| Fixed, 2 ms | 7.8 and 8.7 | 258, 322 | 580 | 15.3 | 165, 57, 59, 514 |
| Fixed, 5 ms | | 246, 298 | 422 | 14.9 | 79, 37, 38, 105 |
| None, but one commit in flight (kept as `6c9acff`) | | 238, 298 | 240 | 24.4 | 172, 44, 44, 287 |

- **A fixed share was wrong at low load.** It spent latency to save CPU that nothing else wanted. Worse, a chain of dependent
  loads from another node paid a whole period for each link: 30,000 timers whose handlers each read a new document ran at 95 a second,
  and their test failed.
- **A share of the spare time was wrong at high load.** A busy node's syncs slow down by themselves, so the measured cost stayed
  within its share at a period of 0.3 to 0.8 ms. But the measure sees only the writes and syncs, and not the wake-ups or the
  work of a virtual network, which are larger.
- **Pacing by the commit in flight** needs no measure at all, and made the fewest syncs. But an event waits for half a commit before its
  own begins, which added 10 ms.

## The choice

Ticks get a tenth of the cores, times the square of the share that other work leaves idle. In a queue, the delay that more work adds
grows with the inverse of that square, so this holds the harm that ticks do to others about constant. It was chosen to give the first
figure of the second row, and about 5 ms at the load of the last rows.

A tick waits an eighth of a period for lanes that are in the middle of a run, and no longer.

Later the period got a floor, and lanes began to [work by the tick](rounds.md).

In 0.6.0 the floor [follows the distance to the followers](costs-follow-load.md).

## The rules in 0.4.0

A tick costs one sync and one write to each peer, whatever it carries. A node measures the CPU time that those take, and sets the
**period** between ticks so that they get a tenth of an idle node's cores, and less as other work takes more: from nothing when it is nearly idle, up to 10 ms. It has a floor, which rises to 4.5 ms as that work grows from half a core to one and a half. A busy node of both roles raises it to 15 ms as all processes together take from 45 to 75% of its cores. While all its commits are late, that is an eighth of their lag, up to 100 ms. The first
write after a rest goes at once. Messages to other nodes keep the same period. See `node/cores/tick.rs`.

A lane works once for each tick. It rests while its inputs gather, wakes as long before the tick as it has lately needed, and hands in what it
wrote as soon as it has caught up. Only a load's answer or news of its shards cuts a rest short. While the node does not tick, lanes do not rest.

The spaces of a lane take turns in the order in which they came, but each is set back by the time that its runs take. So an event waits for one
time slice of an endless loop. In each pass through the line, those with backlogs share a further 3 ms. See `executor/rota.rs`.

Within a space, programs take turns by CPU time (`scheduler/queue.rs`), and handlers that have used three slices go on in a line of their own (`scheduler/long.rs`).
The leader counts a backlog by program, in memory, and refuses only those that are behind (`store/rules/events/backlog.rs`).
