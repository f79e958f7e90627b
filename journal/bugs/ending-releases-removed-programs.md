# Ending releases removed programs

**Found by** a tester of releases. After `--end`, spaces took a shorter prefix's release, and lost programs and timers without a word.

**Cause.** An ended prefix looked like one that had never had a release.

**Fix.** Its spaces skip the releases that were in force at the end: see [layers of settings](../layers-of-settings.md).

**Test.** `no_step_widens_what_it_does_not_name_and_a_fresh_backup_changes_nothing` and `the_longest_prefix_counts_…`, which had expected the move.
