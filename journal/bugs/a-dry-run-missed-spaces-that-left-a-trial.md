# A dry run missed the spaces that left a trial

**Found by** a tester of releases. Seven spaces lost their timers to a smaller trial whose dry run had named none.

**Cause.** The dry run and the count of moving spaces skipped those that go to a shorter prefix's release.

**Fix.** The dry run compares each space's release before and after, and the count takes those that still have one of the prefix's.

**Test.** `a_dry_run_looks_at_the_spaces_that_leave_a_trial_…`.
