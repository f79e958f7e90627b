# Requests' retries, keys and limits

An adopter's payment API answered 500, got 79 attempts, and compensation began after an hour. Their own limiter of 10 a second let 63 through, since retries passed it by.
No program could cancel a request, or tell whether one that had failed needed undoing.

## Counting attempts

A row counted the attempts that had *failed*, in the write that recorded the failure. A crash during an attempt therefore repeated it uncounted.

| Option | |
|---|---|
| Keep that count, and let each new leader add one | Not built. Ten thousand requests that only wait for a limit would each lose an attempt at a failover, and with `attempts: 1` none would be sent. |
| Rewrite the request's row as an attempt starts | Not built. The row holds the body, so each attempt would replicate up to 256 KiB twice. |
| A small row beside it, written as the attempt starts | Built. The attempt already waited at the output gate, so it leaves only once that row has committed. |

The same row counts the attempts that may have arrived. Each counts from its start, and is taken off if the node reports that it never had a connection.
So `mayHaveArrived: false` is a proof, and every doubt gives true: a crash, a row that cannot be read, a request from before version 6, a restore.
From version 6 every request has the record, so that there is one path. A new leader now also spares the backoff of requests that were not under way.

**A restore** loses counts. We could give up every request with `attempts` that has waited through one. But a loss of power looks the same to a space and loses nothing, and a restore runs
the backup's pending events again anyway. So the count goes back, and only `mayHaveArrived` becomes true.

**`forMs`** counts from the first attempt, and ends none that is under way. As a deadline from the commit, it would have failed the excess of a limit unsent, and cut off long streams.

## Limits

| Option | |
|---|---|
| Give each request its due time when it is made | Not built. Retries and cancels leave holes, and after an outage all that is overdue goes at once. |
| A token bucket in a row | Not built. It rests on two machines' clocks, and programs choose the names, so the rows would need sweeping. |
| The leader's memory, and a new leader takes every limit for used up | Built. Nothing is stored, so there is nothing to restore or split. The price is a pause of 3 s after each change of leader, and no rate below one a minute. |

A count at the moment of the decision would not do. Attempts wait for a commit, so a disk that stalls for five seconds would release fifty at once under a limit of ten.
So an attempt holds its place in the window from the decision until a second after the node has handed it to a connection.
Within that bound attempts are spread evenly: with bursts, 20 ms of jitter on the way would show a server twice the limit in one second, and now it shows one more.

For `atOnce`, a leader that steps down breaks its limited attempts off. One of the first 400 simulated seeds still had four at once under a limit of three:
an attempt's start can commit just after its leader has stepped down, and that one then ran with nothing to stop it. It is now dropped.
A frozen machine cannot break anything off, and only waiting out the longest attempt, ten minutes, would cover that.
The checker therefore excuses attempts that overlap a freeze.

A split ends its leader's session too, so it costs the same as a failover. Handing attempts on to the halves would need a way to recover news that came between the two sessions.

A confined program's names are its own. Otherwise a customer's program could use up the owner's limit by guessing its name.

With 10,000 requests under 1,000 a second, on three nodes of a shared machine, the mock saw exactly 1,000 in its fullest second, and all took 10.1 to 10.2 s in three runs.
With the leader killed meanwhile it once counted 1,008, since it came to some requests late. So an attempt now counts for 25 ms longer. The one run since counted 1,000, and took 13.8 s with its failover.

Without options, 10,000 requests to one host took 9.3 and 9.6 s in 0.5.0, and 9.9 and 10.0 s with the record of attempts, in a build that lacked 0.5.0's LTO. Both are bound by 16 attempts for each tick.

## Sixteen at once

Only 16 of a tenant's 40 chats ran at once, since a space may have that many attempts under way to one host. Raising it would have changed what hosts get from existing programs.
A request with a `limit` has said what its host takes, and a stream is meant to last, so these two do not count there. The shard's places still bound them, at 256 for a host.

## Keys

A request and a delayed send with one key do not replace each other, though `ctx.cancel` ends both. The usual pattern gives a payment and its timeout the same id.
Unlike a cancelled send, a cancelled request has a reply, since its program must learn whether it may have arrived.

## What it does not end

An answer that a crash loses takes its `Retry-After` along. The record now tells the next leader exactly which requests that can concern, but not how long their servers asked for.

A body is now freed once it has been sent, so slow answers no longer hold theirs. Hosts that never read still do, and places count attempts and not bytes.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Retries, limits and streamed answers**

A program's [HTTP request](../docs/requests.md) is by default sent as soon as possible, tried for an hour, and answered in one piece. Four options change that.

In a [test](../docs/testing.md), retries and limits go by the test's time, and a `Response` with a stream for its body is passed on as it comes.

**Retries, limits and streamed answers: the reply**

A request with `replyTo` gets exactly one reply, however it ends. An error comes as `{ context, error, attempts, mayHaveArrived }`. If `mayHaveArrived` is false, the server has surely had no attempt, so there is nothing to undo. An attempt that was answered with 500 has arrived. A reply with a `status` has `attempts` too, if its request has any of these four options.

**Retries, limits and streamed answers: `retry`**

| | |
|---|---|
| `forMs` | No attempt begins later than this after the first: at most a week. One that is under way then goes on, within `timeoutMs`. |

Either takes the place of the hour. The request is given up at whichever comes first, or as soon as `Retry-After` asks for a wait beyond `forMs`.

An attempt counts even if a change of the space's leader leaves it without an answer. A whole [restore](../docs/backups.md) takes the count back to the backup's, and each request that has waited through a restore may have arrived.

**Retries, limits and streamed answers: `limit`**

| | |
|---|---|
| `name` | All of a space's requests with this name share the limit, and each is held to the numbers that it gives. A [confined](../docs/confinement.md) program's names are its own. |
| `perSecond` | The most attempts that leave in any second, spread evenly: from `1 / 60` to 10,000. |

Retries count. The other requests wait on disk for as long as it takes, the oldest first, and `tidewell queue requests` lists them.

A limit holds when the space's leader changes. The former leader breaks its attempts off, and the new one begins after 2 s, plus a second or the time between two attempts if there is a `perSecond`. Only a machine that is frozen keeps its connections open meanwhile, and may send what it had begun when it wakes.
