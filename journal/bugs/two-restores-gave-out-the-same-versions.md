# Two restores of one backup gave out the same versions

**Found by** a tester of the operator's tools. A stale `If-Match` from the first restored cluster overwrote an acknowledged write in the second.

**Cause.** A restore added a constant to each space's seq. `restore --space` into another cluster had the same fault, and did not leap at all.

**Fix.** Both leap as an era does, by 2^32 and 40 random bits. Two restores that each make a million commits in a space then overlap with odds of about one in 500,000.

**What stays open.** A space that was first written after the backup starts at 1 in the new cluster, which has no row of it. A floor for all spaces would have to lie in the map, or in every shard through all splits; it was not built.

**Tests.** `no_restore_gives_out_the_versions_of_another_or_of_the_old_cluster`; `known_issue_versions_of_a_space_that_the_backup_lacks`.
