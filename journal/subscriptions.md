# Subscriptions to queries, and shared runs

## The problem

After [reruns had their own line](watched-queries.md), a watch was still a chain of calls of 3 s, each through the store. A holder
held 2,048 of them, and refused reads beyond 4,096. Each watcher had its own runs, and began with two. In `bench tenant`, 1,000 users
were never all current again after a reconnect or a failover.

## What was built

- **One subscription for each gateway and space.** The gateway sends one order at a time, at least once a second, and asks the store
  for the holder and a committed seq before each. To begin a watch, to reach a seq and to recover are one request: "the result at this
  seq or later". Every fault has one mending, a new subscription. That is cheap, since results outlive their watchers by 5 s.
- **No replay.** A query runs on the holder's own view, and its reads move from its job to the map of standing results in one step.
  The [pool](where-queries-run.md) did need a log of the writes between its snapshot and that step.
- **Sharing is decided at each result.** The sandbox tells the host when `ctx.user` is read, so that survives every way in which a run
  can end. A result goes only to its own user if so, and the other watchers leave for runs of their own. A refusal, such as a failed load,
  always counts as personal, because it may rest on an attempt that was thrown away.
- **A value that cannot catch up** changes nothing, so nothing would wake its watchers. The polls had found that out by themselves.
  Now one watcher of each outdated value or index asks for it once a second, and after any failure all of them do.

**A wrong first version** made standing results readers in the cache, and counted them in the lane's budget. By arithmetic 10,000 take
some 60 MB that way, and a lane of an eight-core node has 32 MiB by default. They now have a map of their own, which keeps no cell, and a bound
that a node's lanes share.

## Numbers

`bench tenant --scale 0.1 --rate 1000`: 1,000 watched queries, three nodes on four cores together, optimized builds without LTO.
They are single runs on a crowded machine. The two columns ran at the same time, but the second build also had that hour's other changes.

| | Polls | Subscriptions |
|---|---|---|
| Post to update, p50 | 174 ms | 23 ms |
| Post to update, p99 | 822 ms | 1,071 ms |
| Post to commit, p99 | 52 ms | 32 ms |
| Other spaces' p99, over that alone | 3.6 | 2.5 |
| All watches have begun | 1.3 s | 0.6 s |

Two later runs of subscriptions had a p50 of 61 and 150 ms, and a p99 of 1,553 and 918. In the second, all were current 1.5 s after a reconnect, and 2.5 s after
the leader was killed. The gain of sharing was counted, not timed: 40 watches of 20 users take one run, or 20 if it reads the user.

At full scale, with a million documents, 10,000 watched queries and 20,000 other watches, only one node was tried, on six shared cores and at 200 events a second.
No watch ran for an event that did not concern it. The p99 was 35 ms to commit and 139 ms to update, and other spaces' was 1.2 times their own.
**A reconnect of all took about 16 s**, and 24 s in a more crowded run, against a target of 5. The other watches cause that: a node makes 16 calls at a time for those of a space.
With 512 of them, and 512 reads of a space for 64, it took 4.65 s. That was not kept, as those bounds protect the readers that all spaces share.

**The target of 100 ms for updates is missed by far.** [Where queries run](where-queries-run.md) has the reasons and what was tried.

## Reads that cannot end

Queries with more loads than time held direct writes in turn after turn. Only a repeated call was recognised as hopeless, so calls that differed got
round that, as did loads of a derived value. The pool would not have ended it, since a stale value is still the holder's to compute. Now all of a
space's reads share 8 s in 40 for which a shield may wait for loads, and the recognition of hopeless calls is gone. Over 600 of 800 writes are prompt, where
it was at most 400. The cost: once endless calls have spent that, another query that writes keep sending to new loads gets no turn until the period ends.

## Planted faults

| Planted | Of 8 simulator seeds, failed | Other tests |
|---|---|---|
| A result that read its user is shared | 5 | fail |
| Only errors are shared so | 4 | fail |
| Calls, not watches, are shared so | 7 | fail |
| A result is pushed before its commit | 1 | not run |
| Writes are not matched against ranges | 7 | fail |
| A result does not wait for its index | 1 | fail |
| A deploy leaves results standing | 0 | the scheduler's random test fails |
| A new watch takes a result from before it began | 0 | the same |
| A lost push goes unnoticed | 0, nor of 50 more | `a_watched_query_subscribes_anew_…` was added, and fails |

## Left

- Ranges are filed by the text that their bounds share. Many open-ended pages of one prefix are all looked at for each write under it.
- A write that concerns 10,000 results takes them all out of the map in one step.
- A plain call does not use a standing result. Equal calls that are slow each begin a run, and end with the first.
- Watches of queries have a memory bound of their own at the gateway, beside that of other watches.
