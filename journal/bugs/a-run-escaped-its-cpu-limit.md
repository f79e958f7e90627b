# A run escaped its limit of CPU time

**Found by** a tester of the core. A handler wrote 9,000 documents, and then wrote an input of a derived value and read the value in a loop. It failed only after 26 s of CPU time, and its space waited. With 12,000 derived values behind one written document it took 37 s.

**Cause.** The [fix for cold listings](a-cold-listing-ran-out-of-cpu.md) charged no call that blocks, as if the call that answers did all its work again. But the walk from a handler's writes to the values that they reach is done in the call that blocks, and is kept.

**Fix.** The runner charges the first try of a question and the one that answers it. Only the tries between those are free, and only their number depends on how loads are paged.

**A twin.** A `getMany` did not walk for a value behind a stale one, so the scheduler did, between the run's slices and at no charge, for as long as the stale value rested (4 s of CPU time in all). The read now makes that walk.

**What would have failed.** To charge only the calls that block for a derived value: a `getMany` of a derived value and a new missing document walks and then blocks for a load, as often as the run likes.

**Cost.** A read that waits pays for up to two tries. The free tries are bounded by the pages that the run loads, which count against its limit of bytes read.

**Test.** `work_that_the_host_does_before_it_first_blocks_is_charged` and `a_read_makes_its_own_walk_for_a_value_behind_a_stale_one`.
