# A deleted tenant's token holds after a whole restore

**Open.** **Found by** a tester who followed up earlier leads. A name was used and deleted after the last backup. The cluster was restored under the same secret, and the name went to a newcomer, whose documents the deleted tenant's token then read.

**Cause.** The backup knows nothing of the deletion, so the name has tenant 0 again. If the backup has the deleted tenant's space, that comes back with its tokens too.

**What helps.** A new secret voids all old tokens, and `--old-secret-file` still opens the programs' secrets. The manual's steps now do that. No fix was built:

| Option | What it breaks |
|---|---|
| Give every name that the backup lacks a new tenant, as `give-up` does | Tokens and writes name tenant 0 by default. An app that never deletes could begin no new space after a restore. |
| For such names, refuse tokens that were signed before the restore | `iat` is optional. Each shard would also have to store that time, and pass it on when it splits. |
| Refuse a restore under the old secret | A recovery would wait until every server has a new signing key. Backups do not name their secret. |

**Test.** `cli/tests/api/put_back.rs`: `known_issue_a_cluster_that_is_restored_under_its_old_secret_…`, which is expected to fail.
