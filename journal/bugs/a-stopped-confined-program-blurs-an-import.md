# A stopped confined program seemed to blur an import

**Found by** running `stopping_a_confined_program_behind_an_import_…` with more seeds than its sixty.

**How it showed.** Loads of a followed value fail behind a commit that skips triggers, and programs are confined or removed meanwhile. The judge then said that one change covered the import and a write (seeds 478, 916), or was not told in its turn (167, 408, 1130).

**Causes.** No trigger had heard anything wrong. The store had listed a gap, where the judge allowed none.

- The judge allowed one only if the stop itself had waited 4 s. But the 8 s are the line's, and a stop that joins it late goes with the rest. The judge now requires that the values have been behind for 8 s. A scripted test requires that a stop which is first in line waits.
- In seed 167 the store was at fault. A run that writes nothing can commit behind an import, and that began the handlers' share of 500 ms, though none could write yet. At its end the waiting writes were refused and the stop was forced, with needless gaps. The share now begins only once handlers may write.

**Cost.** None.

**Tests.** `a_run_that_writes_nothing_does_not_cut_the_wait_for_an_import_short`, `a_removal_that_joins_the_end_of_a_long_wait_…`, `a_removal_that_is_the_first_to_wait_…`.
