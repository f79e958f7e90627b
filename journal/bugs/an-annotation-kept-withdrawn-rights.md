# An annotation kept withdrawn rights

**Found by** a tester of releases. After a deploy of only an `annotation`, a rollback left the space its wide `can` and `acceptFrom`.

**Cause.** The marks that told whose each setting was lay in the annotation.

**Fix.** The [layers of settings](../layers-of-settings.md) have a row of their own.

**Test.** `no_step_widens_what_it_does_not_name_and_a_fresh_backup_changes_nothing` and `an_annotation_makes_no_setting_the_spaces_own`.
