# In bulk

## The problem

To keep events in order, a client had to await each post. From a queue that gave 81 events a second. Retrying 5,000 failures took a hand-made pipeline and 70 s.

## A batch is one edit

| Option | Verdict |
|---|---|
| The gateway posts them one by one, without waiting (*reasoned*) | A change of leader in between reorders them, or accepts half. |
| Posts that name the key of the one before (*reasoned*) | Keeps the order, but is not all or none, and each pays for a request. |
| **One request, and one rule that checks all events and then accepts them** | Built. An edit is whole or nothing already, also in a backup and through a split. |

An event's key is the very row that a single post writes, so a consumer may divide its messages differently after a crash.
Clients need a key for the whole request too: they repeat, bar and redate by it. Deriving keys for the events from it would cost a row each. It stores only the first seq instead, and a repeat counts on from there, since the new events' seqs are consecutive.

A refusal is kept only under the request's key. Keeping a 404 under a thousand innocent keys would make a queue's ids useless after one deploy that came late.

A batch passes the bounds on backlog and room where its first event would, as a commit does with its triggers. Otherwise a space that takes 100 ms of work at a time would refuse a large batch for ever.

## Failures go in steps

| Option | Verdict |
|---|---|
| The command lists them and retries each (*reasoned*) | Three clients would need that logic, and it downloads every payload. |
| A stored job that the leader works through (*reasoned*) | Needs a row, a chore and a way to ask after it, for what takes a second. |
| **A request reads up to 250, and gives a cursor** | Built. The cursor ends at the number of the last failure that was listed at the start, so one that fails again is left alone. |

A retry changes rows before it finds that it must refuse, so each failure is an edit of its own. The step's counts are stored under its key afterwards.
A first step uses its key even if it finds nothing, or a late copy of it would dismiss later failures. Only a full space skips that.
At first the log could be cut between those edits. A leader that died with half a step committed then left no key, so the repeat counted too few, and retried again what had failed again. A step is now one entry.

## What was measured

`sdk/test/bench-bulk.ts` has one Node.js client 4 ms from three stores and three executors. All shared three cores of a busy machine. The handler checks the order, and writes two documents.

| Batches of | Without keys | With UUIDv7 keys | With keys like `m-7` |
|---|---|---|---|
| 1 | 103 | 101 | 106 |
| 10 | 1,014 | 906 | 1,084 |
| 100 | 8,285 | 7,893 | 7,880 |
| 1,000 | 36,658 | 28,486 | 29,251 |

Those are events a second, and the handlers kept up. Two more runs gave 29,463 to 35,424 for batches of 1,000. Each batch takes a round trip and a commit, so small ones are bound by those.

On eight quiet cores, with a sync of 0.8 ms, batches of 100 gave 6,900 to 7,500 at that distance and 10,900 to 12,800 at none. Single events gave 81 to 89, and 140 to 194. So a batch of 100 takes only 2 to 3 ms longer than one event, and no cheaper batch would reach 10,000 at 3 ms.
That needs batches of about 200, or several under way that each name the key of the one before. The second was not built: it adds a state of waiting to the leader, for what a larger batch gives already.

5,000 failures were queued again in 0.3 s, but then took 6.1 s to run. A retry loads the seed of its first run, and a program's events wait for each other, so each cost a round trip to the store.
A retry that must load its seed now asks for those of the next 63 too. All 5,000 have then run after 0.29 and 0.34 s.

The simulator and the checker send batches with some, all or no events keyed, repeat single events of them, and retry all that has thrown. They check that a batch's seqs are consecutive, and that all of it runs or none.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**In bulk: posting many events**

| From | Call | Gives |
|---|---|---|
| HTTP or a WebSocket | `POST S/events` with `{ events: [{ program, stream, payload, key }] }` | 202 `{ events: [{ id, seq }] }` |
| [The client](../docs/sdk.md) | `client.postAll([stock.event("sell", "tea", { key: "sale-1" })])` | `{ id, seq, result() }` for each |
| The command | `tidewell post --events FILE` | It checks the form of every line, and then sends one batch after another. If one is refused, as for a stream that the space lacks, the earlier ones stay accepted. The error then names the line, and the `--from-line` or `--key` with which to go on. |

- If one event is refused, the error's message names it, as in `events[3]`. None of the events' keys is then used up.
- The token needs the right to post each event. The payloads may have 8 MiB together.
- Under [overload](../docs/limits.md#overload) a batch counts for all its events, and waits or gets 429 as a whole.

**In bulk: retrying or dismissing all failures**

Both work through the [failures](../docs/programs.md#failures) that are listed when they start, oldest first. So an event that fails again is not retried twice. A failure that would be refused by itself, such as one that its sender has had as a reply, stays listed and is counted as `skipped`. `tidewell failures` with the same filters shows what they would reach. They need the right `operate`.

| From | Call |
|---|---|
| HTTP | `POST S/failures/retry` or `POST S/failures/dismiss`, with `?program=` and `?code=` and no body. Each request looks at up to 250, and gives `{ done, skipped, next }`. Pass `next` as `after`, under a new key, until it is `null`. |
| `Admin` | `admin.retryFailures(space, { program, code })` and `admin.dismissFailures(…)` give `{ done, skipped }`. |

A retry gets 429 while its program's backlog is too long, and the command and `Admin` then wait.

**In bulk: speed**

One Node.js client, 4 ms from three stores and three executors that shared three cores with it, posted 28,000 to 31,000 keyed events a second in batches of 1,000. Batches of 100 gave 8,000, and of one event 100. Retrying and running 5,000 failures took a third of a second. `sdk/test/bench-bulk.ts` measures both.
