# Where queries run: on the lane, or on a pool

A large space has one thread. In `bench tenant` each event concerns about 1.7 watched queries, so it seemed that their runs had to leave it.
The lane won this first comparison. [The second](a-large-tenant.md), at full size, went the other way for large spaces.

## The two builds

**On the lane**, as [subscriptions](subscriptions.md) describes. A run reads the holder's cache, and starts again if that changes under it.

**On a pool** (commit 1e4ba86e, with `TIDEWELL_QUERY_POOL=1`; removed in 22454066). The leader hands a snapshot of the space to one of as many
threads as it has cores. Code and config come from that snapshot. The result is right for the snapshot's seq, so it is pushed once that
commits, whatever has happened since. The holder logs its writes meanwhile, and the result stands only if none touched what it read. Where stored
indexes or values are stale, or the store has no executor, the pool declines and the holder runs the query.

That build was for watched queries only, took a snapshot for each run and not for each tick, and laid no changes over a stale index. The
simulator never ran it. The benchmark checked each of its updates.

## Numbers

`bench tenant load --scale 0.1`: 100,000 documents, three indexes, 1,000 watched queries. Each pair ran at the same time, each side with three
nodes on four cores of a crowded machine. They are single runs of 6 to 8 s, and repeats of the lane's varied by a factor of two or more.

| Load | Where | Update p50 | Update p99 | Commit p99 | The space's lane | Pool | All cores |
|---|---|---|---|---|---|---|---|
| 1,000 events/s | Lane | 61 ms | 1,553 ms | 49 ms | 0.91 | | 1.92 |
| | Pool | 82 ms | 544 ms | 49 ms | 0.88 | 0.43 | 2.18 |
| The same, `--costly-steps 1000000` | Lane | 387 ms | 1,941 ms | 50 ms | 0.98 | | 1.86 |
| | Pool | 583 ms | 2,843 ms | 82 ms | 0.94 | 0.19 | 2.10 |
| 2,000 events/s | Lane | 471 ms | 1,796 ms | 172 ms | 0.98 | | |
| | Pool | 316 ms | 1,312 ms | 97 ms | 0.96 | under 0.1 | |

Another run on the lane at 2,000 had 256, 1,584 and 39 ms.

## The wrong guess

The queries do not fill the lane. It stayed as busy when the pool had taken them. In a profile with call stacks, which were whole for about 70% of the samples,
the upkeep of indexes' rows took 26% of the lane, the store's rules 9% and its write buffer 5%. All runs together, of handlers,
index functions and queries, took under 20%.

An index that waits for a load is not current when its wave is cut, and the next handlers put it further behind. On the lane, results then wait. On the pool,
the snapshot's index is stale, and the run comes back to the lane. That is the likely reason why the pool did least just when it was needed most; declined runs were not counted.

## Why the lane was kept

Neither comes near 100 ms. The pool had the better tail in two loads, and the worse one with costly queries, which it was for. It took an eighth more CPU, and it needs
all of the lane's code beside its own. This is a narrow call. It is worth making again once indexes commit with their documents under load, and cost less.

## Also tried on the lane

| Change | Update p99 | Commit p99 | Kept |
|---|---|---|---|
| Half of the thread for reruns, not a quarter, at 1,000/s | 918 to 284 ms | 48 to 75 ms | No: events leave their limit. |
| Reruns that waited for an index go first, for up to 15 ms of unused share, at 1,500/s | 1,131 to 657 ms | 48 to 109 ms | No, likewise. |
| No rerun between handlers and their closing | Not told from noise | | Yes: waiting again and again took about 5% of the lane's profile. |

## The rules in full

A query starts again when something that it has read changes. If that keeps sending it to new, slow loads until its time is up, the same call gets a [turn](../docs/limits.md#overload) when it is repeated within 10 s, so the space's direct writes wait for it. One call at a time has such a turn. A space's writers wait for the loads of all its reads together for at most 8 s in a period of 40 s.

A call that has no answer within 5 s gets 503, and its run is dropped. Slow queries of one space share a thread, and the oldest that can still
end in time gets half of it. New calls get 429 while more than 16 have stood in line for 200 ms. A space takes 4,096 calls and reads of derived values at
once. Beyond that, the one that has waited longest for a load or an index gets 429.

A watched query runs as its watch begins. After that it runs again only when a document, a derived value or a part of an index
that it read has changed: at once, but at most every 20 ms. That part is the entries that it listed, as far as its limit took it, or the count
and sum that it asked for. It also runs again when its program is deployed, when the space moves to another executor, and every 3 s
while it fails for a limit.

Watches of one query with the same arguments share each run, and so do calls that wait at the same time. A run that reads `ctx.user` is
shared only among that user's. So read it only where the result depends on it.

A space with 100 or more different watched queries runs them on all but one of its node's cores, if that node is also a store. A query goes back to the space's
own thread if it reads a derived value, a broken index, or more than 1,024 documents and entries or 1 MiB, or if it takes over 50 ms. All do while one of
the space's indexes is being built or has been behind for 250 ms.

While a space has other work, the watched queries on its own thread share about a quarter of that. If they need more, their updates come later and skip more states.
Writers do not wait for them, with one exception: a watched query that writes have kept from ending for 250 ms is treated like a call. That is so for one at a
time, with a pause four times as long after each, up to 4 s.

A watch [ends](../docs/live.md#updates) with 503 if its query still waits for a load, a value or an index after 10 s. Where that cannot catch up, all that have read it end within about 22 s.
