# The new command's backup of a cluster of 0.2.0 started again for an hour

**Found by** a tester of the operator's tools.

**How it showed.** Every 20 s the backup started again with `the API has no path "/v1/backup/renew"`. A shorter one succeeded, but in format 2, so it was no way back from the upgrade.

**Cause.** The command took that 404 for a lost snapshot.

**Fix.** It first sends an empty renewal. If the path is unknown, it ends and says to use the cluster's own command, before it has held any write or made any file.

**Cost.** One request for each backup, which gets 400. A short backup of 0.2.0 is now refused too.

**Test.** `a_backup_of_an_earlier_version_is_refused_and_leaves_its_place_empty`.
