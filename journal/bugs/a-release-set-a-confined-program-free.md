# A release set a confined program free

**Found by** a tester of releases. A release that left out `can` freed the program after `--end`, under a longer prefix, after a release without it, and where a project had confined it in one space.

**Cause.** Only the release in force under that very prefix was inherited from, and a space could not tell a bound that was left out from one that was lifted.

**Fix.** A prefix remembers its programs' last bounds, and a release says what it has left out: see [layers of settings](../layers-of-settings.md).

**Test.** `no_step_widens_what_it_does_not_name_and_a_fresh_backup_changes_nothing` and `a_new_space_gets_the_bounds_that_a_release_leaves_out_…`.
