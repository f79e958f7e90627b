# Edits were lost with their base

**Found by** a review of the guarantees. If no copy could ever read a document, the acknowledged edits that the logs still held were lost with it. While a copy could not read it, those edits piled up there without limit.

**Cause.** The log held them as [deltas](../waiting-deltas.md).

**Fix.** Leaders log each value whole, compressed if that pays. Copies and restores still read the deltas that 0.4.0 has logged, so both faults remain for what a leader of that release writes.

Logging a row whole only after each checkpoint was not built. Copies flush at different times, and one that has taken a snapshot has no log from before it.

**Cost.** By [the earlier figures](../packed-entries.md#figures), a small edit of a 50 KB document sends 46 KB between nodes instead of 1 KB, and takes 8% more CPU on loopback. An event of the main workload sends a third to two thirds more. Logs, and what a continuous backup reads, grow alike.

**Test.** `a_document_that_no_copy_can_read_takes_no_later_edit_with_it`.
