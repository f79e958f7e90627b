# Scouts: a cold space on all cores

## The problem

`cold` posts 8,000 events to 4,000 programs of one space, which then load 150,000 documents. It took 2.7 to 3.7 s on a node of four cores, against a target of 1.5, with the space's lane full and nearly two cores idle.
[Earlier work](cold-start.md) had left that lane's profile flat, so no tuning could halve it.

A program's first event cost the lane three things: 16 loads on the spot, a run that blocked at the other 21 and was thrown away, and the bookkeeping of those as a batch for a reader. Then came the run itself, and that of the second event.

## The floor

The burst lasts a second, so no drain is shorter than about 1.03 s. A load from RocksDB's files takes about 8 µs here, which makes 1.2 s of CPU time. 8,000 runs over 37 documents take about 0.8 s, and as many HTTP requests 0.5.
That is 2.5 s, and about 3.3 with the store's rules and the cache: 0.8 s of four cores, or 1.7 s of two.

## Options

Only the last was built.

| Option | |
|---|---|
| All loads to the readers | Each run blocks four times, so the lane repeats more than it sheds. |
| Several lanes for one space | The cache, the graph and the order of runs would all need locks, and the simulator could no longer repeat a run. |
| Other threads finish runs, and the lane checks them against a list of recent changes, as it does [watched queries](a-large-tenant.md) | A handler's reads must enter its footprint and the cache anyway, and a second way to finish a run would have to know of every limit, shield and deploy. |
| **Another thread makes the run, and the lane replays its calls** | Built. |

## How it works

A handler that has missed 12 documents while other programs wait goes away as a **scout**, and so does each later one at its first miss, until scouts bring back little. Eight share an errand and a snapshot.

- **A scout decides nothing.** It brings the documents that it loaded, and a record of its run: each read with its answer, the writes and the output.
- **The documents fill the cache by the rule for ranges.** While a range is loading, every change gets a cell, so a load from an older snapshot fills only what has not changed. That rule needed no change.
- **The job then starts as any other does,** up to the call of the sandbox. There the lane asks the usual host for each recorded read. If the code, the config, the bounds and all answers are the same, a run would do the same again, so the record is its result.
  Otherwise the handler runs on the lane, now with a warm cache. So footprints, limits, deploys and withdrawals have no second case.
- **Each run still starts from a clean sandbox,** on whichever thread.
- A scout gives up at a listing, an index, a derived value, a row that is only on the disk, 1,024 reads, 1 MiB or 50 ms. A job goes away at most once.

## Measured

`bench cold --others 10 --doc-scale 0.02 --rate 2000`, with the data in memory, on eight cores of a virtual machine at a load average of 50 to 60. Each row is three bursts of one cluster. Builds had no link-time optimisation, and changed code had no profile.

| Build | One node of four cores: drained in, s | The others' p99 before → during, ms |
|---|---|---|
| Before | 3.72, 2.71, 3.37 | 16 → 199, 16 → 39, 15 → 41 |
| Scouts on the queries' three threads. With 16 errands away, the lane does the rest itself. | 2.05, 1.29, 1.37; and 1.77, 2.17, 1.64 under a profiler | 10 → 211, 8 → 61, 4 → 61 |
| **Four threads of their own at nice 5. With 16 away, the space waits.** | **1.32, 1.14, 1.20** | 7 → 51, 12 → 38, 9 → 41 |

On three nodes of two cores the last build took **1.81, 2.04 and 1.98 s**, against a target of 3, and the others' p99 went from 13 to 49, 13 to 30 and 15 to 31 ms.

## What stands in the way

**The others' p99 is within the limit of 50 ms, but more than doubles.** Their median goes from 4 to 14 ms, since a node with busy cores [lengthens its tick](pages-and-lanes.md) to 15 ms. Beside a node that is busy anyway, that term is gone.

A cluster's first burst is the worst. Clearing new pages was 6 to 14% of each thread's samples, and one thread accepts all 8,000 connections.

Warm handlers still run on the lane, however heavy. The replay would serve them too, but admission counts a space's work by its lane's time, and would have to learn of the rest. An executor that is no store gets no snapshot, and gains nothing.

## Wrong guesses

- That the lane should do cold runs itself once the pool is full, so that no core idles. Its way costs twice as much, and its neighbours wait behind it.
- That a backlog shows as events that have not begun. After a real cold start all have begun, and waited for their code together.
- That the simulator's usual seeds would meet scouts. Two in 18 did, so it has `--cold`.
