# Fan-out: writers poll the connections that a push wakes

## The problem

Updates were written by the `sockets` threads, which also carry the links between nodes and every answer. One write to a
document with 20,000 watchers put thousands of tasks before the next Raft frame. On three nodes of two cores, updates had a
p99 of 343 ms, and other spaces' p99 rose from 10 to 362 ms.

An update to a connection of its own costs about 20 µs on loopback, two thirds of it in the kernel. So no rendering can make
the burst much shorter. It has to get out of the way, and onto more cores.

## Options

Only the last was built.

| Option | Against |
|---|---|
| A runtime for the links alone | Answers still wait behind updates. |
| Move a connection to a second runtime at its first watch | A page posts and watches on one WebSocket, so its posts wait behind all updates. |
| Split each socket into a reader and a shared writer | Needs doing for WebSockets, TLS and two kinds of HTTP stream, each with its own bounds. |
| **Let either thread poll the connection's one future** | Needs a waker of our own, and an idea of who woke it. |

Pushes go through an inbox to the first `watchers` thread. Any connection that is woken on that thread joins its space's
line, and the lines take turns of 16. All other wake-ups go to the connection's own task. Neither side waits for the
other to finish a poll: who finds the future taken leaves a note. The code of WebSockets, event streams and watched queries
did not change. A connection stands in one line at a time, so one that watches a crowded space gets its other spaces' updates no sooner.

The simulator runs the inbox and the topics, but not the threads, which have tests on real sockets.

## Each change

6,668 WebSockets watch one document, on three nodes that share two cores, which is 20,000 for six. The clients have two other
cores. Sixty other spaces get 300 posts a second. Runs last 5 s, and each pair ran at the same time. The host was quieter
for the second pair, so compare only within one. All figures are p99, in ms.

| Pair | Code | Others, alone | One write a second: update, its post, others | Ten a second |
|---|---|---|---|---|
| 1 | Before | 8 | 123, 131, 104 | 191, 225, 261 |
| 1 | Writers, and skipping | 8 | 117, 6, 17 | 119, 28, 28 |
| 2 | The same, with writers at nice 10 | 4 | 88, 3, 10 | 91, 12, 15 |
| 2 | **The same, yielding the core after each full turn** | 6 | 99, 5, 9 | 89, 8, 10 |

- Threads alone were not enough: a commit passes through many threads, and each waited for a core. Yielding won over a
  lower priority, which would also starve all updates on a saturated node.
- Skipping: a topic kept 16 KiB of changes beyond its state's size, so a watcher of a small document got up to a hundred
  stale versions. Now it gets the state whenever that is shorter, and a change visits only readers that were current. That saved 13% of
  the updates in pair 1. Its effect on latency was not measured apart.
- Waking the writer once for a frame's pushes, and not at the first, seemed sure to save writes. It took the writers from 46 to 45 µs an event, and was removed.
- Watchers of one query, at ten writes a second, in a noisier pair: others' p99 fell from 149 to 30 ms, and the updates' went from 109 to 116.
- Subscriptions got a line apart from reads. With 3,000 watches, all were current 2.28 s after their leader was killed, against 2.71 s (one pair).

## What it costs

`bench tidewell --scale 0.33 --doc-scale 0.02 --rate 8000 --watchers 20000 --watch-connections 1000`, on four nearly saturated cores, one pair:

| | An event's CPU | Of that `sockets` and `watchers` | Commit p50, p99 | Update p50, p99 |
|---|---|---|---|---|
| Before | 422 µs | 72 | 77, 357 ms | 75, 348 ms |
| After | 422 µs | 50 + 40 | 54, 273 ms | 54, 268 ms |

So where each update has its own selection, the second thread costs about 18 µs an event. That the sum is equal may be luck.
The profile is flat: two fifths kernel, and no function of ours above 4%. An event that nobody watches never reaches these threads, and they have no timer while nothing is watched.

## Planted mistakes

| Mistake | Caught by |
|---|---|
| A reader that has taken a change is not listed as current | 20 seeds of 20 |
| A reader that fell off the end goes on with the changes that are left | 5 seeds of 20 |
| Pushes wake connections' own tasks | The test that blocks the runtime |
| The note of who found a connection taken is ignored | No test reliably, since any later wake-up hides it. It has a unit test now. |

## Selections share their calls

A reconnect of a large tenant took 16 s on one node, as each selection was read alone, 16 at a time. Now the selection whose turn
it is takes along others of its tenant that wait, and asks for the union of their targets, so the store did not change. A party that
fails, is too large or waits 2 s for a read is divided by 16. Only the store answers a party: if derived values need the executor, each asks alone.
A shared subscription names only the highest seq that its members have seen, so it may not tell the operator of a rollback that a lower one would show.

`bench tenant reconnect failover --executors 0 --client shared --rate 200`, at full scale. Three nodes and the generator shared six cores with
other work, and in all rows but the first two with a second such cluster. They are single runs, and only rows 4 and 5 ran as a pair.
The build with 16 also had some minutes of other changes. "None" has a watch of one common document in place of each query. Times are in seconds.

| Queries | Selections in a read | Reconnect: all current | Its commits' p99, others' p99.9 | Leader killed: all current | Its updates' p50, others' p99 |
|---|---|---|---|---|---|
| 10,000 | 1 | over 10 | 0.9, 1.0 | over 10 | 7.8, 0.27 |
| 10,000 | 256 | over 25 | 4.5, 3.3 | 15.3 | 0.69, 0.11 |
| 10,000 | **16** | over 25 | 3.4, 1.2 | 10.5 | 0.03, 0.05 |
| None | 1 | 17.3 | 1.3, 1.4 | 16.0 | 7.3, 0.16 |
| None | 256 | 5.3 | 3.2, 2.3 | 9.0 | 1.2, 2.4 |
| None | **16** | 9.5 | 2.1, 1.8 | 6.0 | 0.18, 0.24 |

- **The target of 5 s is missed.** These reads were thought to be the whole cause. With queries a reconnect is no faster: the updates'
  p99 was 19 s before and 18 s with 256 under 10 s of load, and 25 to 26 s under 25 s of load. The queries' first runs are the suspect, but were not profiled.
- Reads for 256 held up commits and other spaces in all three runs (4.9 and 4.6 s in the one not shown), probably because they keep the store's readers for long.
  So 16 won. The tenant's own commits still wait longer during a reconnect than they did.
- The gateway's tests catch each planted mistake: a read that also serves who came after it began, a party's error told to all,
  tenants in one party, and derived values given to the empty prefix. The simulator shared a read in 21 seeds of 30, and was not tried on those mistakes.

## What is left

- In `bench tenant load --scale 0.1 --rate 1000`, updates of documents mostly have the commits' p99 (15 to 32 ms), but four runs of about a dozen
  had 0.5 to 1.3 s, as had one of four before (some of these count queries' updates too). A lost wake-up was the first guess. In the one such run whose logs were kept, a shard had split and a leadership had moved. Every
  selection then subscribed and read again with calls of its own. They now share them, but those runs have not been repeated.
- Handshakes and first requests stay on `sockets`. While all 6,668 reconnected, others' p99 was 27 to 75 ms, against 146.
