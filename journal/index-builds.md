# Building indexes

## The problem

One index over a million documents took 85 s, and two more 125 s. The aim is 10 s, for three if possible.

We expected the sandbox to be the limit. A profile of 900,000 entries showed 57 µs of the space's lane for each, spread over the cache:
a cell, an edge, a load and an eviction for each document and each of its five rows. The functions and the making of rows turned out to
take 12 µs together. So threads alone would have gained a fifth.

## Options

| Option | Verdict |
|---|---|
| Only the runs on other threads | Not built, for the reason above. |
| Threads that read a snapshot and write rows themselves | Not built. An executor that is no store has no snapshot, and rows would need a second way into the log. |
| **Pages from the store, errands on other threads, rows straight into waves** | Built. |
| Keys first, and then all totals in one pass over them | Not built. It writes three rows for a document in place of five, but stored `k` rows lack the term of the sum. |

The rows and their meaning are as before, so a new holder goes on from the `s` row.

## Decisions

- **A build may see a document in any state since it began.** Each later write leaves a `t` row, and those wait for its end. So no batch is ever spoiled.
  That needs one wave before the first load, and a `t` row also for a client's write that a handler's equal write hides.
- **An errand is one run,** under the program's own limits, with a host that has only its documents. One that fails comes back whole and is halved.
  No space gets the last thread.
- **A round has 512 KiB,** since its wave holds up the lane. Eight may be under way, within a share of the lane's budget, and one batch if memory is short.
- **Totals are loaded only if they must be.** An index that began empty has a Bloom filter of those that exist, and those that rounds share stay in memory.

## Measured

`bench tenant index --stores 1 --executors 0`. The two builds of each row ran at the same time, on four cores each of a shared machine.
Times are for the first index, and then for two more. Rows cannot be compared with each other.

| Change | Documents | Before, s | After, s |
|---|---|---|---|
| Round the cache, with errands | 200,000 | 13.3 + 21.3 | 3.6 + 5.3 |
| No `disturb` without readers, no clones, and an open layer copied whole for a load | 400,000 | 4.4 + 8.3 | 3.5 + 6.1 |
| The same, sides swapped | 400,000 | 6.3 + 8.8 | 4.1 + 5.7 |
| Known totals | 500,000 | 5.4 + 9.5 | 4.8 + 7.4 |
| The same, sides swapped | 500,000 | 5.6 + 9.6 | 4.7 + 7.6 |
| All of them, with three stores on the four cores | 150,000 | 11.5 + 16.5 | 3.0 + 4.5 |

A million documents took 17.8 + 25.4 s before known totals, on six cores that a compiler shared. The node stayed under 0.9 GB.
Our worst run, with three stores and 200,000 documents, took 9.8 + 22.2 s while the machine had a load of over 400.
Three nodes of eight cores are unmeasured.

Before known totals, an entry at full size cost 12 µs in errands, 9 in the store's readers, under 5 on the lane and 3 in write-back.
The lane cannot be shared, and three million entries are fifteen million rows for it. So three indexes in 10 s need fewer rows.

Prefetching a whole round's rows at once left the first touch of each as the lane's largest cost. The store now fetches sixteen ahead.

[A large tenant](a-large-tenant.md#building) has later changes, and figures at full size.

## What it costs

- Even a tiny index takes one more wave to build.
- A build may use all but one of a node's cores, and at first passed no [admission](surges-and-timers.md). We did not measure other spaces' latency meanwhile.
- A handover loses the errands under way, and the filter.

## Planted faults

All in `lab/tests/scheduler`.

| Fault | Caught by |
|---|---|
| No wave before the first load | `random`, seed 14 |
| No `t` row for a hidden write | only a new test in `indexes`, seed 9 |
| Cached cells keep their old rows | `random`, seed 0 |
| A refused wave's rows are dropped | `random`, seed 27 |
| Readers are not told | nothing at first, since a deploy reruns them anyway. There is now a test with a scan that no deploy began. |

## The pace of an index

A new index is built in the background, and built again whenever the program's code changes. Meanwhile the space goes
on, and only the index's readers wait, as for a load. A build runs the index's functions on all but one of its executor's cores,
and goes on where it was after a restart or a move.

A removed index is emptied in the background too. An export holds no index: an import's target builds its own.

A space's indexes commit about 4 MiB of rows at a time. Once one is further behind than that, or by 15,000 writes, direct writes under its prefix
are slowed to half its pace until it has caught up, so its readers get through under any bulk load.

An index stores a row for each document, one for each entry, and one for each start of a key that no other entry shares.
They count toward the space's size. [Limits](../docs/limits.md#values-and-requests) has those of a key.
