# The Python client

**Problem.** An adopter wrote their own retries in Python, and the clients that were generated from OpenAPI hung on watches. Web frameworks need a blocking client and services an async one, and the rules for a safe repeat are too subtle to keep twice.

## One logic for both

| Option | Verdict |
|---|---|
| Generate the blocking source from the async one | It needs a build step, and the generated copy is what users debug. |
| Run the async client on a thread's event loop | The thread does not survive a fork, which is how most Python servers start. |
| Generators that yield requests to a driver | No I/O in the logic, but watches yield to two parties, and the types get lost. |
| **Coroutines over a seam of I/O** | Chosen. Over blocking I/O a coroutine never suspends, so one step runs it to its end. `ParamSpec` carries each signature over. |

Each test runs against both clients.

## The HTTP library

I began with httpx, since one dependency would serve both. Its async pool got slower with each call that waited, and 2,000 calls at once ended in timeouts. These are posts a second, and the client's CPU time for each, in single runs against a debug build:

| Calls at once | httpx | urllib3 and aiohttp |
|---|---|---|
| One, blocking | 434, 1,018 µs | 593, 669 µs |
| 16 threads | 419, 2,275 µs | 875, 1,123 µs |
| One, async | 255, 2,196 µs | 607, 582 µs |
| 16, async | 258, 3,783 µs | 2,732, 232 µs |
| 200, async | 99, 10,040 µs | 3,492, 282 µs |
| 2,000, async | It failed. | 1,353, 711 µs |

So it has two dependencies. The async client uses at most 256 connections for calls, and picks a call's node only when its turn comes, so that waiting calls do not all go to a node that has died meanwhile.

These are events accepted a second by three nodes of a debug build, which shared three cores with the client on a busy machine:

| How | Three runs | The client's µs for each |
|---|---|---|
| Blocking, one at a time | 718, 471, 564 | 464 to 759 |
| 16 threads | 1,075, 897, 1,030 | 657 to 921 |
| Async, 200 at once | 3,305, 2,754, 2,498 | 271 to 287 |
| `post_all`, 1,000 at a time | 27,010, 38,225, 25,211 | 11 to 14 |

Single posts are bound by the client's CPU time for an HTTP request, which one interpreter cannot spread over cores.

## What it leaves out

The npm package shares a WebSocket, and probes a silent node before it leaves it. Here `post_all` gives the throughput, and a silent node is simply left after 2 s, which doubles with each silence. A needless repeat costs only a look at the key.
It has no optimistic edits, and does not date its keys anew for a clock that is wrong by more than the retention.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**The Python client: calls**

`token` is a [token](../docs/tokens.md), or a function that gets one, which is called again before that expires and when it is refused. `timeout` is how long a call keeps trying, 30 s by default. With the admin token, `tenant` names the only [tenant](../docs/spaces.md#tenants) to write to. Otherwise the client keeps the one that it first finds.

| Method | |
|---|---|
| `post_all(events)` | Posts [up to 1,000](../docs/bulk.md) in order, all or none. It was about ten times as fast as async posts side by side, and fifty times as fast as blocking ones. |

**The Python client: retries and errors**

The client repeats each post and write under one idempotency key, from node to node, so it takes effect once through a failover. It leaves a silent node after 2 s, or 3 s in a `call`. To be safe from your own process's crash or a cancelled task too, pass a `key` of your own. An `Event` has one, so keep the same events for a repeat.

| Class | What is known | Also has |
|---|---|---|
| `ProgramError` | A handler, query or derived value failed, and wrote nothing. | `origin`, `stack` |
| `PendingError` | The event is accepted and runs once, but the wait has ended. Use `result(error.event_id)`. | `event_id` |
