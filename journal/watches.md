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

A watcher is a position in its selection's list of recent changes, which is kept no larger than the state (at first 16 KiB more; see [fan-out](fan-out.md)).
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

## Cost, at first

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

## Cost at 60,000 watchers

`bench tidewell --doc-scale 0.05 --dir DIR --watchers 60000`, on 3,000 WebSockets, with 12 cores for the servers and 4 for
the generator. Nothing else ran on those cores, but the other 16 were overloaded and the disk was shared. So a p99 says
more about the moment than about the code, and only the distance between the two kinds of wait means much.
Each line is one run of 7 to 10 s; at the commits marked †, runs at one rate followed one another directly.

| Code | Offered | Watchers | For each used core | Commit p50, p99, ms | Update p50, p99, ms |
|---|---|---|---|---|---|
| `817f0e0` | 10,000 | 60,000 | 1,394 | 11.0, 39 | 11.3, 40 |
| | 15,000 | none | 1,740 | 27.2, 178 | |
| | 15,000 | 60,000 | 1,863 | 20.9, 127 | 21.7, 131 |
| | 25,000 | none | 2,346 | 69, 1,430 | |
| | 25,000 | 60,000 | 2,295 | 121, 5% missed | 120, 595 |
| `ee24f9a` | 15,000 | none | 1,913 | 11.3, 36 | |
| | 15,000 | 60,000 | 1,747 | 20.6, 92 | 21.7, 95 |
| `6536420` † | 15,000 | none | 1,751 | 19.7, 71 | |
| | 15,000 | 60,000 | 1,640 | 21.1, 59 | 22.1, 64 |
| | 20,000 | none | 2,160 | 21.2, 63 | |
| | 20,000 | 60,000 | 1,814 | 163, 7% missed | 161, 859 |
| `abf9ceb` † | 25,000 | none | 2,332 | 204, 5% missed | |
| | 25,000 | 60,000 | 1,928 | 238, 23% missed | 195, 1,061 |

Where no post was missed, an update came within 6 ms of the post's own answer, at p50 and at p99. Watchers took 6% of the
throughput for each core at 15,000 a second, and 16 to 17% where they saturated the cluster. **The limit of 100 ms was met
up to 15,000 a second, in two runs of three there, and missed above that**, where no run kept the commits' limit even
without watchers. Nothing was changed for speed, since no one suspect is large:

| Suspect | Found |
|---|---|
| Matching, rendering and fan-out | 0.8% of a profile's samples, at 20,000 events a second. |
| One write to a socket for each update | There are 0.75 updates for an event. The socket threads took 165 µs an event against 142, of about 500 in all. |
| Reads after 20 ms without a settled push | One for 2.4% of events at 10,000 a second, and for 5 to 6% in overload. Waiting longer while reads are slow might halve that, and was not built. |
| The generator | 0.1 to 0.5 cores more. |

The renewals, and the work of keeping derived values current, were not told apart.

### Through a failure

With `--fault machine` at 10,000 a second, a store and an executor died under all those watchers. Every update was
right, the slowest took 2.5 s, and commits resumed in 1.6 s.

The first such run had ended with "a total does not match its document". The total was right: it had come again with
the same value and a new version. Only inboxes' totals did, whose runs a direct write can withdraw. An executor that never
loaded the stored total cannot tell that it has changed back, and writes it. The benchmark had demanded that a total come only
with its document, and failed four small runs of four. It now compares the two as the watcher knows them, and passed four of four.

### On an idle machine

The runs above shared their machine with builds, and one on a machine of its own, whose host was disturbed, suggested that watchers
triple the commits' p99. Three pairs in turn on an idle machine [showed no such cost](first-release-figures.md#watchers) up to 17,500 events a second:
updates trailed commits by 2 to 4 ms at p99. Higher rates and the full size were not tried there.

## The rules in 0.4.0

A shard's leader pushes each commit's writes to the nodes that watch them, once for each node. That node keeps one
rendered state for equal selections and serves all their watchers from it. Pushes are numbered, and the node asks the
leader for the last number once a second; after a gap or a change of leader it reads the state again. A leader that steps down leaves a gap on purpose. A selection with
derived values shows a state only when the store has marked them current, or from a read that brought them up to date.
Up to 256 selections of one tenant that wait together subscribe with one call, and up to 16 are read with one. If that fails, is too large or
takes 2 s to read, they try in smaller groups and at last alone, so each gets only its own error. No read of an executor is shared among them.

A node has one **subscription** to a space's holder for all its watches of queries. The holder keeps what each result read, ids and ranges,
and matches every write against that. It runs those that a write concerns in a line of their own, once for all watchers unless the run reads
the user, and pushes the results when they have committed. The node asks the leader for the holder once a second, and the holder for how far it has
pushed. After a gap, a silence or a new lease it subscribes anew. A space with many hands their runs to other threads, with a snapshot
from its leader, and checks what each has read against what has changed since. See `executor/watches/` and `gateway/live/subscriber.rs`.

## Why a watch ends, and what its metrics count

| Error | When |
|---|---|
| 401 `unauthorized` | The token expired. A WebSocket is closed instead. |
| 413 `limit_exceeded` | The watched state passed 10,000 documents or 8 MiB. |
| 429 `overloaded` | The node or the space has too many watches, or slow clients have left no [memory](../docs/limits.md#one-nodes-http-port) for an update in 10 s. Or the executor is too busy to begin a watched query, or has been too busy for it for 30 s. |
| 500 `load_failed` | No copy can read a watched document. |
| 503 `unavailable` | The node has lost touch with the space and could not regain it in 10 s. A wait behind other watches that are being answered does not count. Or the space has another tenant by now. Watch again, at another node if there is one. |

| Name | |
|---|---|
| `tidewell_watchers`, `tidewell_watch_topics` | Watches at this node, and how many different selections they have. |
| `tidewell_watch_bytes` | The memory counted against the node's limit. |
| `tidewell_watch_updates_total`, `tidewell_watch_resets_total` | Updates sent, and those among them that held a whole state. |
| `tidewell_watch_pushes_total`, `tidewell_watch_reads_total` | Commits that leaders pushed here, or batches of queries' results, and reads of a whole selection. |
| `tidewell_watch_breaks_total` | Gaps in a leader's pushes, and lost leaders. Each makes its selections read again. The same for an executor's pushes, whose queries are then asked for again. |

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Architecture: watches**

A leader pushes each commit once to every node that watches it, and that node serves all its watchers from one rendered state. Pushes are numbered, so after a gap or a change of leader the node reads the state again. For watched queries, the executor remembers what each result read, and runs again only those that a write concerns.

**Live data: many watches in one response**

`POST /v1/watch` takes an array of up to 10,000 `{ id, watch }`, and streams the messages that a WebSocket would. A message with the id 0 has status 200 at the start, and an error when the token expires. For a proxy that buffers, `?once=true` ends it when each watch has had one message. With `&wait=SECONDS` it also ends once a watch's message has been the last for that long, so a slow one holds up no others.

**Live data: WebSocket**

A long message on a slow link looks like silence. With `parts: true`, one over 16 KiB comes as `{ parts: n }` and then n pieces of text to join.

| Close code | Why |
|---|---|
| 4429 | The client leaves refusals unread, and its space has no room to keep them. |

**Live data: limits**

| What | Limit |
|---|---|
| One space | About 100,000 different ids and prefixes, counted once for each node; then 429 |
| A client that takes no bytes | Its connection is closed after 30 s |
