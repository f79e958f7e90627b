# A restored space ran the backup's release

**Found by** a tester of releases. With a trigger on a derived value, posts ran old code or got 404 just after `restore --space`. And a restore from before a space's first release let the next one replace the space's own program.

**Cause.** The restore put the backup's programs and its record of a release back, and the space opened before it took the one in force.

**Fix.** The record and the release's code stay. A space that lacks its release takes it in the commit that opens it.

**Test.** `no_step_widens_what_it_does_not_name_and_a_fresh_backup_changes_nothing`, which compares the programs at the opening with those a second later.
