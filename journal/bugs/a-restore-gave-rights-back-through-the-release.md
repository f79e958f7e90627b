# A restore gave rights back through the release

**Found by** a tester of releases and a tester of the operator's tools. After `restore --space`, a space lost its own narrower `can`, `limits` and `acceptFrom`, and a paused program of a later release ran.

**Cause.** The restore wrote the backup's marks, so the release took the narrowed values for its own. Programs that the backup lacked were removed with their settings.

**Fix.** A restore writes only the own layer of the release's programs, and narrows it: see [layers of settings](../layers-of-settings.md).

**Test.** `no_step_widens_what_it_does_not_name_and_a_fresh_backup_changes_nothing`.
