# All stacks are merged at once

**Found by** six runs of five minutes at 40,000 events a second, which all stalled after ten million events.

**How it showed.** Seconds with a p99 far over the limit, some missed events, and stalls "for the disk" in the cluster's history, also with the data in memory.

**Cause.** Each batch adds a run to every stack, so all were full together. Compaction's pace knew nothing of those merges, and it did not get its share of busy cores. New files piled up until it sprinted and writes were slowed.

**Fix.** A forecast spreads the merges over the batches, and sets the pace. [Even merges](../even-merges.md) has the trace, the options and the costs.

**Test.** `steady_writes_get_steady_compaction_from_the_first_batch_on_whatever_it_costs`, which fails without early merges.
