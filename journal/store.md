# The rules of a shard

The leader of a shard decides every request and replicates the resulting writes. The target is 35,000
events a second on nine cores, and each row written is applied on three copies, so the design was driven
by one count: rows and engine reads for each event. Unless a figure is given, the alternatives below were
reasoned about and not built. Why waves are checked against change rows, and why the store makes triggers
and replies, is in [cores-and-drivers.md](cores-and-drivers.md); leases are in [leases.md](leases.md).

## What an event costs

`cargo run --release -p tidewell-store --example event_cost` posts a keyed 100-byte event with a waiter and
commits a wave that rewrites a 500-byte document, over 9,000 spaces, with no engine, log or network.

| | For each event |
|---|---|
| Rows | 7: event, key, header; then event deleted, document, outcome, header |
| Bytes of keys and rows | 1,026 |
| Engine reads | 1, the miss on the idempotency key. A test holds this. |
| Time | 5.8 to 8.8 µs in five runs, with the system allocator, on a 32-core VM at a load of about 70 |

The profile is flat. Copying is 8%, and most of the rest is allocation and look-ups in per-space maps, which
probably miss the CPU's cache. Nothing has been tuned. An effect adds its row and counter at the source,
a deletion, the counter and the header when it is trimmed, and a mark and an event at its target.

## An edit takes effect whole or not at all

A read can fail halfway through a wave, and the transaction has no rollback. Doing all reads first would
have split every rule in two, and what a wave must read depends on what it has written (a timer replaced
twice, two effects for one target). So a rule works on a copy of the header and a list of writes, which
reach the transaction only if it succeeds; otherwise the space's cache is dropped too. The list is indexed
only when a rule reads its own writes, which a post or a plain wave never does.

The cache is thus never the only holder of anything. The tests lean on that: most scenarios run warm, with no
cache, and under a new leader before each request, and 60 random histories must leave identical bytes in all
three.

## One queue for a space

Order is promised for each program, which suggests a queue and a cursor for each. But a cursor is one more
row for each event, and a cold executor would have to find the non-empty queues among 4,000. With one queue
by seq, handling an event is deleting its row, a row that is gone cannot be handled twice, and the backlog is
one scan. Events leave out of order, so the header holds the oldest pending seq, and scans start there:
throw-away trials made before the first line took 67 ms to find a queue's head by prefix after churn. While
all pending events are in memory the floor moves without a read.

## Every wave has a recorded fate

A refusal that was only replied could be followed by a late copy of the same wave, judged afresh after the
executor had rebuilt it. So refusals are written too, take a seq, and travel on the feed in order with the
change that caused them. For the same reason a keyed commit that misses its `expect` is remembered under its
key: a late copy must not commit after the client was told 412.

## A wave can be too large, although its message is small

The first version bounded only the triggers of one commit, and turned the excess into a listed failure, on
the ground that a refused wave would come back for ever. Reading the executor's batching showed two faults
in that. A wave of 2,048 failed events is a few hundred kilobytes, but each failure copies a payload of up to
256 KiB, and the log entry would exceed any message and stop the shard. And runs that were each well inside
the limit would lose `onChange` events just for having shared a wave.

Such a wave now gets the verdict `TooLarge`, and the executor keeps the first half of its runs. Only when one
run, or derived values alone, fire more than 32 MiB of events is the excess a listed failure. Storing
firings and expanding them later would remove that limit too, at the price of a second queue.

## Expiry without a wall clock, and without an index

An idempotency key that expires early lets a repeat run twice, so expiry cannot trust a clock that may jump.
Rows are stamped with an age clock: a new leader starts at the highest reading in any header, and adds its own
monotonic time. Time without a leader is not counted, which errs on the safe side. An idle shard would lose
all its time at each change of leader, so while rows wait to expire one header is rewritten 16 times in each
retention.

An index by age would cost two more rows for each event. Sweeping outcomes in seq order needs no index, but
keys and effects' outcomes are not in that order. So a space is scanned whole once its oldest row is a quarter
past the retention: five rows read for each one deleted, none at all in the first day, and at most 2,000 in a
tick. That scan runs on the leader's thread and has not been measured against a full day's history.

A UUIDv7 key older than the retention is refused. A client whose clock is ahead makes keys that look young
for longer, so its rows are stamped later by as much.

## Secrets in answers

An answer was redacted with the secrets of its own attempt. A server that stores its reply under the idempotency key
repeats the first attempt's, which may have been replaced since, and sent by another leader. Our simulated server only
echoed, so no seed could show that. Once it repeated every attempt's secret, 8 of 24 seeds failed.

| Option | |
|---|---|
| Send the first attempt's value in all attempts | Not built. A revoked secret would go out for another hour, and a mended one not at all. |
| Keep each secret's former values | Not built. It would also cover other requests, but nothing says when a value may be dropped, and a token that is renewed hourly adds 8,760 a year to search each answer for. |
| Hide any long run of bytes that a secret also has | Not built. With a server that echoes bodies, a program could find a secret one byte at a time. |
| Record with each request what its attempts carried | Built. An attempt with a new value waits for one more commit. A request without secrets costs nothing. It is a new kind of row, so no stored row changes. |

Matching only the whole value had a second gap: a server never sees a secret URL whole, and a usual 404 page quotes its path.

## Smaller decisions

- **Pending effects have no row under their id.** Looking one up scans the queue, on a reader thread. It is
  an operator's rare question, and the index would cost a row for each effect.
- **Logs are a ring** of 1,000 keys that are overwritten, so they need no deletes.
- **The leader makes HTTP requests**, where the executor drains everything else. Requests need no order and
  no loaded data, so a lease would add nothing, and secrets never reach a process that runs users' code. Which
  are in flight is kept only in memory, so a new leader resends at once. Stores therefore need the egress.
- **A turn is kept only in memory**, since waves are checked all the same. It lapses after 2 s, so that
  writers cannot starve, and each lapse doubles the next, up to 16 s, so that a slow run cannot. A doubled
  request for a turn would have blocked writers for those 2 s; its call number, lower than that of the wave
  that used the turn, gives it away.
- **A reply may go two hops past the limit.** Refusing it at the limit breaks "exactly one reply", and never
  refusing it lets a program that answers each error with a new letter loop for ever.
- **A failed load is passed on alone.** Passing the whole batch to the next copy would call a document
  unreadable when the last copy fails on it, although the first had failed on another.
- **A malformed event becomes a stand-in** that no handler takes. Failing the page that holds it would have
  stopped every program of the space.
