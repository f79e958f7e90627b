# A trigger waited for a reader after a failed load

**Found by** a tester of reads. A value's input failed to load for over 30 s. After the fault, its `onChange` ran only once a client read the value.

**Cause.** A stale value was no work, so the idle holder gave the lease back, and its retry timer went with it.

**Fix.** In a space with triggers, stale values are work, so it keeps a holder.

**Cost.** Such a space keeps its lease while the load fails.

**Test.** `a_change_is_told_without_a_reader_after_a_long_load_failure`.
