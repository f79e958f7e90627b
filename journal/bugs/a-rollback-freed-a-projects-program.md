# A rollback freed a program that a project had confined

**Found by** a tester of the layers of settings. Two releases left out `can` and `limits`, and the space kept its project's. After a rollback to the first it had neither. No release had this fault.

**Cause.** What a release had left out was forgotten once it was out of force, so a rollback counted as naming every bound.

**Fix.** The prefix remembers that by the release's number: see [layers of settings](../layers-of-settings.md).

**Test.** `no_step_widens_what_it_does_not_name_and_a_fresh_backup_changes_nothing`.
