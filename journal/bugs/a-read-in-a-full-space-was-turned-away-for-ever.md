# A read in a full space was turned away for ever

**Found by** the simulator, with `--full` and the seeds 171000012 and 171000022. A read of a derived value that had no room got 503 for two minutes, in place of 413. No release had it.

**Cause.** A holder that hears of the lack opens the space afresh, and sends its readers back to the store. Only that holder knows to fail them. It gave its idle lease back before the reader returned, and the next holder began again. Those seeds give a lease back after 20 ms. A real node does so after 30 s, or after 1 s if it is short of memory. It was not shown on real processes.

**Fix.** A holder keeps its lease while its derived values are stopped. The store still ends that lease once there is room.

**Cost.** Such a space stays open for up to a minute longer.

**Test.** `a_reader_that_comes_back_late_still_hears_that_its_value_has_no_room`.
