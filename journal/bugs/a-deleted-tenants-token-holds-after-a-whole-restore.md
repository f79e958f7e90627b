# A deleted tenant's token opened a newcomer after a whole restore

**Found by** a tester who followed up earlier leads. A name was used and deleted after the last backup. The cluster was restored under the same secret, and the name went to a newcomer, whose documents the deleted tenant's token then read.

**Cause.** The backup knows nothing of that tenant, so the newcomer gets the same number: 0, or that of the name's tombstone.

**Fix,** from version 5. Each shard stores when the restore began, and passes that on when it splits. A name that was vacant in the backup refuses tokens that were signed earlier, or do not say when. Its header keeps that time until its next deletion, whose number has leapt. The command ends no sooner than a second later, since `iat` counts whole seconds, and says that later deletions and withdrawals must be repeated.

| Other option | What it breaks |
|---|---|
| Give every name that the backup lacks a new tenant, as `give-up` does | Tokens and writes name tenant 0 by default. An app that never deletes could begin no new space after a restore. |
| Refuse a restore under the old secret | A recovery would wait until every server has a new signing key. And the secret may have changed after the backup. |

**A gap,** found by a tester of the operator's tools: a name that had only bounced a send has a seq, but no tombstone and no tenant yet, and so got no such time. Now every restored name that is not in use does.

**Cost.** Tokens for such spaces need `iat`, which the npm package and the command give. A restore waits while the time is in doubt. If all clocks are ahead at the restore, new spaces refuse tokens until that time has come, or until they are deleted once.

**What stays.** A signer whose clock was so far ahead that its token is dated after the restore. That token has the bytes of a newcomer's, and only a new secret voids it.

Nor can a time of the restore that lies in the future be lowered. Clocks that were ahead and have been set right give the same readings as clocks that were right and have been set back. In the first case a token that is dated between the two times is a newcomer's, and in the second a deleted tenant's. So it is refused.

`known_issue_a_token_from_a_fast_clock_outlasts_…` and `known_issue_a_restore_under_clocks_that_are_all_ahead_…` show the two.

**Tests.** `a_cluster_that_is_restored_under_its_old_secret_…` in `cli/tests/api/put_back.rs`, and `a_name_that_was_vacant_in_the_backup_…` in `store/tests/shard/backups.rs`.

**Ended in 0.6.0,** by [one rule](../what-a-restore-forgets.md). Its tests have replaced those of the known issue.
