# Watches: pushed by the store's leader, fanned out where the connection is

## The problem

An update must be one committed state whose derived values match its documents, and the last one must never be
missed. Yet stored derived values may trail their inputs, any message may be lost, and a leader or executor may have
been replaced without knowing it. The target is 60,000 watchers for at most a quarter of the throughput.

## Where updates come from

Only the third option was built. The other two were reasoned about.

| Option | For | Against |
|---|---|---|
| Read again whenever the space's seq moves | Nothing new to prove. | Each commit costs a read of every selection in its space, whole prefixes included. |
| Subscribe to the lease holder | It already answers reads of derived values, and sees every change. | It must load and pin all that is watched, even plain documents. A commit takes one more hop. A holder that has lost its lease does not know it, so the store must be asked anyway. |
| **Subscribe to the shard's leader** | Every write passes through one function there, with its version. A push is held like a reply, so it is committed and leadership is confirmed. Executors keep no state for watches, and their failure ends no subscription. | Stored derived values may be behind. The store's one thread does the matching. |

The first plan was the lease holder. What changed it was that the executor answers a read only once all it saw has
committed. Its answer is thus the *stored* state at that seq, and pushes of stored writes can continue from it.

Each push says whether the stored derived values are current. A selection that has any holds writes back until one
says so. If that takes 20 ms, as under a stream of direct writes or after one that no derived value reads, the node
reads the selection through the executor.

## Noticing silence

A heartbeat for each watched space would be 45,000 messages a second for 9,000 spaces and five nodes. So pushes are
numbered for each pair of node and shard, and the node asks for the last number once a second. That is an ordinary
call: it finds a new leader by itself, and a leader without a quorum cannot answer it. After any doubt the node
subscribes and reads again, and sends its watchers the difference.

The leader knows ids and prefixes, not selections. Ten thousand users who each watch their own inbox and one shared
document cost it one push to each node when that document changes.

A new watcher always causes a read, shared with those who come at the same moment, even if the node is following its
selection already: a push for an acknowledged commit may still be on its way.

## Slow clients

A watcher is a position in its selection's list of recent changes, which is kept no larger than the state plus 16 KiB.
One that falls off the end gets the state. Documents are rendered once for each push, and an update only joins them.
`tokio-websockets` was chosen because it queues a message's bytes without copying them, so they stay charged to the
node's memory for bodies until they are written.

## Does the simulator see mistakes here?

Each was put in and taken out again. Watchers then got about 130 updates a seed.

| Mistake | Seeds that failed | As |
|---|---|---|
| Showing a push that is not settled | 40 of 40 | `WrongUpdate` |
| Giving a new watcher the followed state without a read | 22 of 40 | `RealTimeOrder` |
| Ignoring the answer to the renewal | 3 of 40 | A watcher never got its last update. |
| Ignoring a gap in the numbers | 2 of 200 | `WrongUpdate` |

The last is so rare that the simulated watchers were given wider selections afterwards. A test against real processes
found the one real bug: a space that was watched before any executor had answered a probe never got a holder.

## Cost

Release build, three stores and two executors, `bench tidewell --scale 0.2`, every watcher with a selection of its
own. The machine's 32 cores had a load average of about 100, so latency means little and CPU time is rough.

| Events/s | Watchers, WebSockets | Server CPU for an event, without | with |
|---|---|---|---|
| 5,000 | 12,000 on 3,000 | 444 µs | 476 µs, with 15% of posts missed |
| 3,000, three alternating pairs | 12,000 on 3,000 | 613, 676, 574 µs | 847, 678, 591 µs, the last with 6% of posts refused |
| 1,000 | 60,000 on 15,000 | 1,961 µs | 2,045 µs |
| 0 | 60,000 on 15,000 | 0.08 cores in all | 0.12 cores in all |

- With 12,000 watchers there is about one update for each event. In a profile, the three functions that match and
  publish took 0.75% of the samples; the writes to sockets were not counted apart.
- In each run in which no post was missed, post to update was within 5 ms of post to commit at p50, and within 17 ms at
  p99. With 60,000 watchers it was 19.6 and 55.7 ms, against 19.0 and 51.6 ms.
- 60,000 watchers on 15,000 connections took about 10 KiB each.
- Posts were missed only in runs with watchers, two of five. Whether the machine or the watchers caused it is open.
  When waves take longer than 20 ms, selections fall back to reads, which add to a slow executor's work: at 5,000
  events a second one node made 760 such reads while it sent 9,200 changes.
