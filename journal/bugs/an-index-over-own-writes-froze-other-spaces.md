# An index over a handler's own writes froze other spaces

**Found by** a tester of the executor. A handler wrote 1,000 notes with 200 keys of eight parts each, and read the index's count. Other spaces waited 4 to 10 s, leaders changed, and nodes reached 1.2 to 2 GB.

**Cause.** One call to the host made all the rows, loaded and pinned every total that they changed, and began again after each wait. It could not be preempted, and was charged only once it had answered.

**Fix.** The rows are made a slice at a time, and count against the run's memory and CPU time. Totals are kept as differences, and only the one that is asked for is loaded ([the design](../own-writes-in-indexes.md)). Other spaces now waited up to 138 ms in a debug build, nodes reached 161 MiB, and the event failed after 1.3 s.

**Elsewhere.** An index's own job found that a batch had too many rows only after it had made them all. It now stops at 4 MiB.

**Tests.** `many_rows_are_made_in_slices_while_other_handlers_run`, `a_run_whose_rows_outgrow_its_memory_fails` and `a_run_that_keeps_changing_the_same_rows_is_charged_for_them`.
