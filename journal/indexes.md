# Indexes

## The problem

At 37e8533 a count was a derived value over `ctx.list`, which reads every document after each write: 400 writes a
second without it, 54 at 10,000 documents, 5 at 90,000, and an error above 100,000.

Keys come from users' JavaScript, so only an executor can make them. But clients write straight to the store, runs are
withdrawn, caches are evicted and leases move. The index must be right through all of that, with no scan at a cold start.

## Options

All but the last were only reasoned about.

| Option | Verdict |
|---|---|
| In the executor's memory alone | Each new lease would scan a million documents. |
| Each handler updates the rows, as more of its own writes | Every run would read the root's count, so one withdrawal would take all later runs with it. Direct writes need a second path. A blind write would wait for a load. |
| The store keeps the counts, from entries that waves carry | A read-modify-write on the store's thread, and runs could not see counts ahead of the commit. |
| **A node of the graph, with rows that are cached like documents and commit like derived values** | Built. |

The node has one input, its prefix, and no value. That gave nearly everything for nothing: readers wait for it as for any
stale value, stale marks send clients' reads to the executor, change rows reach it after a handover, a failed load
leaves it stuck and fails its readers, and a reader's footprint has the prefix, so the store's check of a wave is unchanged.

## Decisions

- **Rows follow from stored entries, not from old documents.** Each document's entry is a row. So an impure `key`, a blind
  write or a withdrawn run can never leave a count that disagrees with the listing. The price is one load for a cold write.
- **What is left to do is rows too.** A wave that leaves an index stale carries a row for each document to look at. Listing
  them in the node's inputs would rewrite the whole list with each wave. Past 4 MiB of them in one wave, a scan stands in.
- **A count for each start of a key**, and no tree of partial sums. The interface asks only for starts of keys, and this way a
  count is one row, and a reader of one key is not rerun for another.
- **Sums are exact**, as Shewchuk expansions. With a running float, adding 1e17 and taking it away again leaves a wrong sum for good.
- **New code mends the rows in place**, by one scan over documents and old entries together. Generations of rows would need
  a second way to delete the old ones. The same scan empties a removed index. The code's hash is in a row, so a new config
  rebuilds nothing. Whether `key` itself has changed cannot be told, since it may call anything in its module.
- **A handler's own writes** get their entries from a private job, kept by document and [digest](own-writes-in-indexes.md). Keeping only the changed rows
  would not do: a blocked run that is cheap is dropped and starts again, and would then block at the same place for ever.
- **Writers give way only at the end.** A batch watches the whole prefix only once it is the last, or someone waits. Then three
  losses shield it, like any derived value. During a scan nothing is held up.

[Builds](index-builds.md) have since left the cache and the lane.

## Measured

`bench shapes index`, once each, in a development build on a machine with a load of 90 on 32 cores. So only the CPU
times of all nodes, and their ratios, mean much.

| CPU ms | 1,000 documents | 10,000 | 100,000 | 1,000,000 |
|---|---|---|---|---|
| One write, and a read of the sum | 8.7 | 9.4 | 7.6 | 9.6 |
| The same with a new lease | 18 | 19 | 18 | 20 |
| 1,000 new documents | 393 | 412 | 400 | 390 |
| 1,000 handlers that read and change one each | 427 | 2,777 | 2,633 | 3,490 |
| A page of ten | 4.2 | 4.8 | 4.7 | 4.6 |
| Building it, in seconds of wall time | 0.1 | 0.3 | 2.7 | 38 |

The fourth row misses the aim of a factor of two. At 1,000 all its documents are cached, and beyond that none is, so
one program's events each wait for a load and then go in a wave of their own. We did not measure how much of that is
there without an index. Loading a document's entry along with it saves each such write a second wave, but its gain in CPU was
within the noise: 2,697 and 3,617 before.

## Queries

A query is a client's read whose job runs a program first, so it parks and rides with a wave like any read of derived values.

Watching one by pushes, as documents are, would need its inputs at the gateway, and for an index those are a whole prefix.
So a watch is a chain of long polls. The executor keeps the job, which is still a reader, and runs it again 50 ms after it is
spoiled. It answers once the result's digest differs, or after 3 s. Nothing outlives a poll, so a new lease or leader needs no
code at all. The price is a run every 3 s for each idle watcher, and no sharing between equal watchers.

## What it costs

- Any write under the prefix makes all the index's readers suspect. They are checked without running, but one by one.
- A direct write under the prefix withdraws uncommitted runs that read any part of the index.
- The prefix is fixed by the code, so many programs of one source in a space would each index the same documents.

## Checks

`scheduler/random.rs` compares every answer, a query's too, with an evaluation from scratch, under random writes, deploys, evictions, lost
messages and failing loads. In the simulator, one of the three editions of the checked program derives a value through an
index, and the others through a listing, so releases build and remove one.
Queries are not in the simulator.

## Several keys for a document

A stored entry was `[key, term]`. It is now any number of keys and then the term, so old rows mean what they meant.

Counts and sums go by entries, and not by documents. Counting a document once under each start would be as cheap, but
`count` would then differ from the length of `list`, and a list cannot drop repeats without reading all its earlier pages.

Batches were sized by their documents' bytes. An empty document with 256 keys and a long id makes 200 KB of rows, so a full batch
would put 100 MB into one wave. Removing such documents runs no function at all, and writes as much.
So the size is judged where the rows are made: a batch with more than 4 MiB is dropped, and the next aims at 1 MiB.
We expected the store to refuse such a wave, and a first test relied on that. Its limit does not apply to rows, so the test now measures the waves.

## Keeping the rows across a deploy

Any change to a program's code scanned all its indexes again, and their readers waited. Hashing only the index's functions would need
no word from the user, but they can reach anything in a bundle, and a missed dependency gives wrong rows in silence. So the user names a
`version`, and without one nothing changes. The `s` row holds it in place of the code's hash, so a scan that is under way also goes on.

It is in the manifest, since a space must know that an index is current without loading code. That changed four kinds of stored row,
whose old layouts are in `format/old/programs.rs`.

From a deploy to a reader's answer, with 20,000 documents of eight words, on a debug build and a shared machine, once each:

| | |
|---|---|
| First build, one key each | 1.1 s |
| From that to 137,053 keys | 3.3 s |
| New code, no version | 1.2 s |
| New code, the same version | 0.05 s |

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Indexes and queries: reading**

If an index's function throws or gives a bad key for a document, the write succeeds, but every read of the index throws until that document is changed or deleted, or a deploy mends the function or its limit. The error names it to [those who may read it](../docs/tokens.md#errors), and the space is listed as [failing](../docs/spaces.md#listing).

**Indexes and queries: building**

So give a large index a `version`. While that and its `prefix` stay the same, a deploy keeps the index. Change it whenever the functions would treat a stored document differently, or they apply only to later writes. It is built anew all the same if it has failed on a document, or if its program was removed in between or changed by a restore.

**Indexes and queries: queries**

A call without an answer in 5 s gets 503, and one that meets a standing queue of others gets 429. Repeat either. If writes keep a query from ending, a repeat within 10 s makes them wait for it.
