# The checker excused too much after a restore

**Found by** a reading of the checker.

**Cause.** After a restore from snapshots, it accepted any failure that told of lost effects. After the restore of a backup, a failure that only the old cluster had listed still accounted for its effect, so the new cluster could have dropped that effect unnoticed.

**Fix.** A space may list effects as lost only for a target that it had dealt with before a restore, and each number only once for each restore. A failure that was listed after the backup had ended excuses nothing, so the new cluster must list it again.

The checker cannot tell which effect has which number, since clients do not see replies, bounces and inquiries being numbered. `effects_that_their_target_has_lost_are_listed_at_their_source_whether_or_not_more_follow` checks the numbers.

**Tests.** `effects_are_listed_as_lost_only_once_for_each_restore_and_only_for_a_target_from_before_it`, `a_failure_that_a_restored_backup_has_undone_excuses_no_lost_effect`.
