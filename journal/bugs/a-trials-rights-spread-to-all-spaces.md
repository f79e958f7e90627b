# A trial's wider rights spread to all spaces

**Found by** a tester of the layers of settings. A trial for 10% widened `can` and `limits`. The next release, for all, left both out, and every space got the trial's.

**Cause.** A release inherited from the trial first, and a space checked for widening only between prefixes.

**Fix.** A trial hands down only narrower bounds. On the way onward, a space takes a wider inherited one only if it has skipped a release that named it. Seed 4,151 then showed the same where a program has only ever been in trials, so a trial that is replaced counts too.

**Test.** `no_step_widens_what_it_does_not_name_and_a_fresh_backup_changes_nothing` and `a_trial_hands_down_only_narrower_rights`.
