# An index missed the writes made while it was removed

**Found by** a tester of reads. With no executor running, a program was removed, documents changed, and the same source was deployed again. The index's count and sum stayed wrong for good.

**Cause.** The store kept no change rows once the last deriving program had gone. No holder had seen it go, so its rows still stood, and the next one found nothing to mend.

**Fix.** Change rows are kept for as long as one that bears on derived values is unconsumed.

**Cost.** Until an executor is back, such a space's direct writes count toward the 64 MiB of unconsumed changes.

**Test.** `an_index_takes_in_what_was_written_while_it_was_removed_and_no_executor_ran`.
