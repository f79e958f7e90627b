# Two restores of one backup gave out the same versions

**Found by** a tester of the operator's tools. A stale `If-Match` from the first restored cluster overwrote an acknowledged write in the second.

**Cause.** A restore added a constant to each space's seq. `restore --space` into another cluster had the same fault, and did not leap at all.

**Fix.** Both leap as an era does, by 2^32 and 40 random bits. Two restores that each make a million commits in a space then overlap with odds of about one in 500,000.

A space that the backup lacks has [a file of its own](a-space-that-the-backup-lacked-began-at-1.md).

**Test.** `no_restore_gives_out_the_versions_of_another_or_of_the_old_cluster`.
