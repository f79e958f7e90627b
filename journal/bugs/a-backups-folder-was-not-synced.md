# A backup's new folder was not synced

**Found by** a review of the code. No loss of power was staged.

**Cause.** The files and their folder were synced, but not the folders above that gained an entry, so a loss of power could take a finished backup with it. In a folder that existed already, the files also followed the caller's umask.

**Fix.** The command syncs the parent of each folder that it makes, and makes all its files for their owner alone.

**Tests.** `each_folder_that_gains_an_entry_is_synced`; the modes in `a_space_that_a_backup_has_as_deleted_does_not_replace_the_next_tenant`.
