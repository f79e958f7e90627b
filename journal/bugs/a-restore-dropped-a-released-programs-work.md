# A restore dropped a released program's work

**Found by** a tester of releases and a tester of the operator's tools. A program that a release had added after the backup was there before and after `restore --space`. Its timers vanished unlisted, and its queued events failed.

**Cause.** The restore removed it, and the release added it again.

**Fix.** The programs of the release in force are never removed.

**Test.** `no_step_widens_what_it_does_not_name_and_a_fresh_backup_changes_nothing`, which counts timers.
