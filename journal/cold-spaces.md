# Cold spaces

## The problem

A new leader opens each space when its first event comes. Earlier measurements at a35585d0 put that at about 4 ms of CPU time a space, on a slow host with 12 to 16 files in RocksDB's first level. Storage
reads were two fifths of it. A get took 25 µs, but a scan 100 to 400, since no filter spared it any file. The target was 1 ms.

## The floor

A busy space of the benchmark needs its header, its programs, its graph, its queue and about 11 documents before it is warm. That is about 30 blocks from the page cache, at an estimated 8 µs each with their checksums.
Decoding and installing took 110 µs. So the floor for this design is about 0.35 ms. Only opening the space before the takeover gets below it, which [needs a second feed](warm-moves.md#what-a-successor-loads).

## What changed

| Change | Why |
|---|---|
| Each file's Bloom filter also lists the *families* in it: table, space and tag. A forward scan within one family asks it. | A space's programs lie in one file, and its upgrades mostly in none. |
| A space lists its partners, or fills its filter of keys, by one step for 16 reads, in place of 1 and 2. | A step is a scan of every file, and a read that finds nothing asks only filters. So the old rule paid far more than it saved, just when the lane was late. |
| The guess at an opening space's first reads goes by the pages in its batch. | It scanned the queue and the graph a second time. |
| The walk over a new leader's spaces keeps the headers whose leases it ends. | Each was read again, row by row. |
| A renewed wait for a pending event is answered from the cached queue. | It read up to four rows, and every client of a backlog renews twice a second. |
| An ended session's caches are freed 64 spaces a tick, from 2 s later. | They were freed in the round that handed in the last proposal. |

Every other iterator sets `total_order_seek`, since RocksDB's default with a prefix extractor may skip rows once it leaves a prefix. Reverse scans do too, since their seek starts in the next family.
RocksDB stores the extractor's name in each file, and asks only the filters of files that have it. So no format changed. Three nodes went from a35585d0 to this code, back, and forward again, with 500 new documents and new files at each
step, and listed every document each time. A model test mixes both kinds of file with deleted ranges and compactions.

## What each gained

Three nodes of one core carry `bench tidewell --scale 0.25 --doc-scale 0.05 --client shared` at 1,000 events a second, with `--memory 512MiB`, so that each has 12 or 13 files. One is killed. A figure is the survivors' CPU time in the next 4 s, less
that of the 4 s after, in ms for each space that they opened. The variants ran in turn, from one build with temporary switches. The host was shared, and its speed varied twofold.

| Build | Reader threads | Lanes |
|---|---|---|
| a35585d0 | 0.36, 0.37, 0.32 | 0.19, 0.57, 0.43 |
| All changes | 0.23, 0.24, 0.24 | 0.07, 0.10, 0.26 |
| Without the filters in scans | 0.36, 0.38, 0.29 | 0.14, 0.23, 0.14 |
| With the filters, and without the next four changes | 0.35, 0.25, 0.23 | 0.91, 0.29, 0.28 |

So the filters take a third off the opening's reads, and the other four together about 0.2 ms off the lane. Those four could not be told apart in this noise, and no wait was renewed at this rate.

**These figures are too low, and do not show that 4 ms became 1.** The later window still has cold work, and a busy lane makes fewer rounds, which hides some. By this method a35585d0 already cost only 0.55 to 0.95 ms here.
At 4,000 a second with 5 files, no gain showed: 0.75, 1.23 and 1.13 ms, against 0.48, 0.70 and 1.07 at a35585d0, whose figures are thinned by the warmed moves that its planner added. A profile of a handover at 5,000 a second, at a moment when the host was slow,
adds up to about 1.4 ms a space:

| Term | ms |
|---|---|
| The opening's reads, of which a quarter sorts the space's keys in the write buffer and a quarter reads its header | 0.55 |
| First documents (an estimate, since warm runs load some too) | 0.2 |
| The leader's rows of programs | 0.19 |
| Partners' marks and counters | 0.14 |
| Reading keys, and filling their filters | 0.23 |
| Sorting buffered keys for the lane's own scans | 0.1 |

No term stands out any more. The simulator charges 2 ms, which leaves slack. Two attempts to measure failed: windows of 12 s drowned the signal, and a timing of bare scans compared compressed files with uncompressed ones.

## Handovers

**Calls wait.** For up to 300 ms after a session ends, or after its node has won an election, a lane keeps the calls for that range. They go on when a session begins there, and are redirected once the successor is known. Before, each
was turned away at once and backed off by itself. On loopback a transfer takes 5 to 25 ms, and no gain could be told from the noise. It keeps a holder's waves in order across a split.

**The pace follows the successor.** With eight shards a store, a stop at 5,000 events a second still ended in waits of 4.8 s and 4,358 missed events, in one run under a profiler and before a late lane was made to finish its work. Its log showed why: each successor said that it was ready every 2 ms a space, whatever
its queues did, so four takeovers piled up in 1.7 s. It now waits 4 ms a space, and up to four times as long while work waits in its queues. A stopping leader spaces the moves that are not answered evenly over its 5 s.

The same nodes at 4,000 events a second, with `--memory 2GiB`. The figures are the longest wait in ms, with the missed events in brackets. The new build has eight shards a store and the new planner, but the old admission.

| | a35585d0 | Now | Now, at the old pace |
|---|---|---|---|
| A node stops | 721; 92; 2,193 (230)* | 59; 69; 73 | 310* |
| It returns, and gets its shards back | 119; 76; 4,927 (5,211)* | 239; 389; 191 | 396 |
| A node is killed | 3,391 (681); 1,895 (26); 677 (33) | 424 (37); 1,657 (24); 1,916 (73) | |

A star marks a run in which the shared disk's syncs stalled for over 100 ms, so the pace's own gain is not established. A few dozen calls are always under way on a killed node's own connections.

**A stop meets the target of 250 ms. A return missed it once in three runs, and a kill missed its 1.5 s twice.** Each return had one or two slow seconds, and their cause was not found.
After a kill, all of a node's shards arrive at once and nothing can pace them.

The known issue of a rolling restart at three quarters of the peak stays. Its test gives the remaining nodes 114% of what they can carry, which no handover can mend.
