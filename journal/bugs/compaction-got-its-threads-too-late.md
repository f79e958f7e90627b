# Compaction got its threads too late

**Found by** a tester of six machines. While 40 million documents were loaded, [two stores' writes were held for 86 and 41 s](../thirty-minutes-on-six.md) in all, and the others' for 3 to 6. A quarter of the cores' time was idle.

**Cause.** One node of four cores shows it, with 6 million documents and `--memory 256MiB`, which makes batches come sooner. Once merges begin, a load needs more than one thread can do. But a second came only while 1.75 batches waited, and a job keeps the threads that it began with.
Merges begin just after a batch, when the fewest files wait. So they ran on one thread, the files piled up beyond two batches, and writes were slowed until the next batch had ended.

That only two stores showed it fits two teams, in each of which the slowest sets the load's pace. That is a guess, since those machines are gone.

**Fix.** The pace already knows how many cores compaction needs. It now gets a further thread for each 0.7 of a core, up to the same limit as before. The threads share that pace, so they take no more CPU time. Events on six machines needed 0.4 at most.

**Measured** on that node, one run each, on a crowded machine. Files were counted every two seconds, and writes are slowed from 32 on.

| Cores | Threads | Most new files | Writes were held, s | The load took, s |
|---|---|---|---|---|
| 4 | As before | 43 | 8.0 | 34 |
| 4 | **By the pace, up to two** | 30 | 6.5 | 39 |
| 4 | By the pace, up to three | 27 | 4.1 | 32 |
| 6 | As before | 43 | 4.4 | 29 |
| 6 | **By the pace, up to three** | 28 | 6.3 | 34 |

So the backlog is gone, but **these loads were no quicker,** and the machine's noise is larger than any difference. Writes were still held without a backlog. The counter also runs while write-back is behind, and that thread waited for a core about as long as it ran.
A third thread on four cores was not kept, since events would pay for it in any backlog, and that was not measured. The six machines were not run again.

**Test.** `a_load_that_one_thread_cannot_compact_…` plays the real planner and pace. The files that wait stay below 1.6 batches, where they grew to 3.5.
