# Even merges

## The problem

Three nodes of four cores held 40,000 events a second for four minutes, and stalled in the fifth. That was so in six runs of six, after ten million events, and also with the data in memory.
We had [blamed the shared disk](sixth-release-figures.md#five-minutes-at-40000). **It was compaction's own plan and pace.**

## One stall, traced

`engine_bench` at 70,000 events a second with `--memory-mib 256`, on four cores, beside three threads that stand for lanes. Each of those computes for 10 ms of every 15, and tells how late it ends.
A script read the threads' CPU time and counted the new files. This is the code before the change, with its files in memory.

| Seconds | Compaction, cores | New files | The stand-ins' p99, ms | |
|---|---|---|---|---|
| 20 to 115 | 0.3 to 0.38, with pauses | 12 to 29 | 20 to 47; once 192 | Five batches. Each only moves down onto its stacks. |
| 115 to 130 | 0.3 to 0.36 | 17 to 29 | 30 to 46 | The stacks are full, and are merged. No batch runs meanwhile. |
| 135 to 145 | 0.8 to 1.0, on two threads | 33 to 37 | 387, 411 | Compaction is behind. It neither rests nor gives way, and a real store slows its writes. |
| 160 | 0.4 | 24 | 27 | It has caught up. |

Later the bench's own reads filled the cores, before the change as after it, so the rest of such a run tells nothing.
A real node showed the same wave, and its history called that a stall for the disk. Its run is [below](#results).

Four causes came together.

1. **All stacks fill in the same batch,** on all copies. A stack has room for five runs, and five batches are ten million events. In a model, the merges after each of the first batches rewrote 0, 0, 0, 0, 3.1, 3.3, 0, 0, 1.2, 2.0, 3.4, 0.6, 0, 1.6 and 4.6 times a batch's output.
   Chance in the depth of a merge does nothing about when it comes.
2. **The pace followed past costs,** which had no merge in them.
3. **There was no slack.** A batch took nearly as long as the next one needed to gather, so the first level peaked at 29 files in the usual course. At 32 compaction sprints.
4. **Compaction did not get its share.** It made up for only 4 ms of waiting for a core, and ran at nice 10. On a real node with three saturated cores it had 0.1 of a core, and waited for 0.75.

## What was built

- **A forecast** (`rocks/forecast.rs`). After each batch, every stack is played through 24 more. A stack with three runs or more merges now if that lowers the sum of the squares of the batches' work.
  How deep a merge goes is decided as before, but without chance. Nothing is merged early while compaction hurries, on a nearly full disk, or after a failure.
- **A pace by what is owed** (`pace.rs`). A new file brings its share of a batch, and of the merges that the forecast expects. That work times its measured cost is the pace, with a margin of 5%.
  A batch gets at most 0.6 of its time, so the first level peaks at about 24 files. The pace doubles for each 0.3 batches by which compaction is late.
- **Its share.** Up to 400 ms of waiting is made up for. From 200 ms on compaction keeps its core, but only until it has its share again. It runs at nice 5, like write-back.
- **Merges of an ended period hold up no batch,** and leave its outcomes alone. Before, a batch could wait behind 16 times its size of them. That is from reading, and no run met it.
- **The reclaimer asks only for lengths that may have changed.** On six machines it had grown from 3.8 to 5.9 µs an event, and about half was asking for all files' lengths. This gain was not measured.

Copies do not take turns. With even work there is nothing to keep apart.

`rocks/plan_tests.rs` plays 120 batches with the real planner and pace in about a second.
The fault test `a_compaction_that_meets_a_bad_sector_…` had passed only if a merge happened to reach the last level. Its bad file now lies in the first.

## Results

The machine is a shared virtual one with 32 Intel Xeon cores, at load averages of 50 to 100. Each row is one run, with its files in memory and builds without LTO. Less memory makes batches come sooner.
**No run here had three nodes, or lasted thirty minutes.** The changes were not timed apart, except as told.

**`engine_bench`, side by side,** at 55,000 events a second for 240 s, with `--memory-mib 128 --docs 1000000`. That is about 19 batches.

| | Waves | Most cores in 5 s | New files: mean, most | CPU-seconds of compaction | Of write-back |
|---|---|---|---|---|---|
| Before | At 85, 155 and 220 s | 1.32 | 20.6, 53 | 91 | 49 |
| After | None | 0.61 | 16.1, 25 | 100 | 47 |

**One real node** of three cores, with `tidewell --scale 0.1 --doc-scale 0.05 --memory 256MiB` at 15,000 a second for 330 s, in turn. It was 70 to 98% busy, and every answer was right. The later build also has other changes.

| | Stalls for the disk | Most cores in 5 s | Most new files | p99, ms | Missed, of 5 million | Compaction, µs an event |
|---|---|---|---|---|---|---|
| Before | One | 0.31 | 31 | 134 | 5,846 | 6 |
| After, with the wider margin, for 400 s | None | 0.24 | 23 | 62 | 0 | 8 |
| After | None | 0.20 | 23 | 78 | 3,853 | 9 |

All three miss the limits. Each had bad seconds while compaction idled too, which we put down to the host and did not trace. The first run ended, by our count of batches, just before its second wave, which flatters its last cell.

- **The forecast alone:** without early merges, the model's test fails at the first wave, with 0.72 cores for a mean need of 0.32.
- **The share alone:** with its cores 98% busy, the node's compaction got 0.2 of one, where it had got 0.1.
- **A load of 6 million documents** into that node with 1 GiB took 27.6 and 30.5 s before, and 32.0 and 31.3 after. New files peaked at 35 and 38 before, and 38 and 33 after. Each load stalled once for the disk: a load outruns compaction, as it did.
- **A disk of 3,000 MiB,** with 3 million documents and then 9,000 events a second. Before, the load took 36.5 s, and 60 s of events missed none, with 24 µs of compaction. After, one run took 36.9 s and 29 µs, and **missed 2.7%:** the disk was nearly full once, for 0.2 s, with a state no larger than before.
  A second took 30.8 s and 25 µs, and missed none in 100 s. Both builds were nearly full for a moment in a load. We suspect the log's size, and did not trace it.

## Which merges, and when

A throw-away model had 72 stacks, a third of them with rows that are written over. Cells are rewrites after a batch, as multiples of its output. At 50,000 events a second, 45 batches are half an hour.

| Rule | Mean of 45 batches | Of 150 | The worst of the first 22 | |
|---|---|---|---|---|
| As it was | 2.07 | 3.11 | 5.6 | Swings between 0 and that. |
| A budget for each batch. A stack that it does not reach stays in the landing level, and joins the next batch. | 2.1 to 2.9 | 2.9 to 3.8 | 2.7 to 4.6 | Being late is dear, and the budget oscillates. |
| A fixed budget, met by shallower merges | 2.1 to 4.8 | 3.1 to 18 | 2.1 to 9 | Runs away once it is a little too small. |
| Early merges by chance | 2.1 to 2.4 | 3.1 to 3.5 | 3.6 to 5.1 | The waves stay. |
| A forecast that also chooses the depth | 2.2 to 3.0 | 3.4 to 5.4 | 2.5 to 3.6 | Puts large merges beyond its horizon. |
| **A forecast that only chooses the time** | **2.01** | **3.14** | **3.5** | Rises slowly. |
| The same, with depths by the binomial rule that is best for five runs | 2.1 to 2.2 | 3.0 to 3.3 | 2.4 to 2.9 | No less work. |
| And with the landing level as a sixth run | 2.0 to 2.1 | 2.8 to 3.0 | 3.0 to 3.7 | A tenth less at best, for one more run in each read. |

A slow wave remains, as the stacks' first runs are merged: 5 to 6 rewrites around batch 60, between 2.5 before and after. The pace follows it. A factor for each stack lowered its top from 5.8 to 4.8, for 2 to 7% more work, and was dropped.

## The work itself

**It was not cut, and it still grows,** with the logarithm of a period's rows. These are estimates from one real node's jobs and profiles, in µs an event for one copy:

| Term | Cost | Rows an event | Where it goes |
|---|---|---|---|
| Write-back | 4 to 5 | About 5 | Two fifths in fetching and sorting rows, a third in RocksDB's writer, a fifth in the kernel. |
| The batch | About 4 | About 5 | LZ4 is 14% of compaction, and the kernel 24%. No other function has over 6%. |
| Each later rewrite | About 2 | 3.5 | 0.5 to 0.7 µs a row. One rewrite at first, two after half an hour, and four to five within a period of six hours. |

| Option | |
|---|---|
| Fetch write-back's rows a few at a time, ahead of the writer | **Built, and no gain.** Side by side it took as many samples for each row. The prefetches themselves stalled, presumably on the virtual machine's page walks. |
| Offer the core a quarter as often | **Built, and no gain.** The kernel's share for switching threads stayed at 3%, so it is for the rests. |
| More levels, for keys and outcomes | *Reasoned.* Twelve runs would halve their rewrites, which is about 3 µs for three copies in the first half hour and 7 later. 0.6.0 cannot open such a state, and RocksDB puts an import into the deepest level that it was opened with. So it takes a restart after `finalize`. **This is the one option that flattens the growth.** |
| Write new files over deleted ones, and keep their pages | *Reasoned.* Getting and freeing pages is about a tenth of both threads here, and clearing them a sixth on six machines. RocksDB's deletions would have to become renames, under the scrub's links and through crashes. |
| Batches of 20 files | *Reasoned.* About 1 µs for three copies, and four more files in each read. |
| Copy blocks without merging their rows | RocksDB has no way to. Each space's rows of a batch mostly fill less than a block, so few could be. |

## What it costs

- **Compaction took a tenth more CPU time** in the run side by side, and a third to a half more in runs of about ten batches. Merges begin with the third batch and not the sixth, and a store that is never behind never merges two batches as one. In the model the sums are equal from the eleventh batch on.
- On saturated cores compaction now takes its share from the lanes at once, where it used to take it later and all together.
- A look for an outcome in an ended period asks up to five runs, where it asked one.

## Wrong guesses

- That a budget for each batch would even the work out. A merge that is put off gets dearer.
- That the pace should rise ahead of a large merge. No work can be done before its batch has come, so compaction only worked in spurts: 0.65 of a core, and then nothing for a third of the time.
