# A backup lost expired keys without saying so

**Found by** a [trial of continuous backups](../continuous-backup.md), in which one point of 310 had 17 more rows than the snapshot of its own cut.

**Cause.** The point was right. An expiry unlinks its period's files, which also takes them from older snapshots. Such keys are past their retention, and a space's header says how far back its keys reach, so a retry is refused.
But it said so only after its first expiry. A backup that was read during that one, and restored at once under a longer retention, would have run a retry again.

**Fix.** From version 5, a space notes that reach when it first stores a key. That refuses only keys which were already too old then.

**Not done.** Unlinking the files only after the snapshots have ended could take the expiry's own tombstone, or later rows.

**Test.** `nor_does_a_backup_that_lost_the_spaces_first_keys_to_their_expiry_while_it_was_read`.
