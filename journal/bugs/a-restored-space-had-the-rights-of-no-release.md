# A restored space had the rights of no release

**Found by** a tester of releases and a tester of the operator's tools. If a release had exchanged a right or sender since the backup, the space kept what both had in common, for good.

**Cause.** That value matched no mark, so it counted as the space's own.

**Fix.** A restore never writes a release's values: see [layers of settings](../layers-of-settings.md). What 0.6.0 has stored cannot be told from an own setting, so the changelog says how to find it.

**Test.** `no_step_widens_what_it_does_not_name_and_a_fresh_backup_changes_nothing` and `a_restored_space_has_its_releases_rights_…`.
