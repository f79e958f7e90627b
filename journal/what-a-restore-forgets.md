# What a restore forgets: tenants and secrets

A backup knows nothing of what came after it. Two answers depended on that knowledge.

## Tokens

A name that is vacant in the backup may have had a tenant since, under the number that its next one gets. Version 5 told their tokens apart [by the time of signing](bugs/a-deleted-tenants-token-holds-after-a-whole-restore.md). A fast signer got through, and a restore under fast clocks locked newcomers out.

Without a clock, a newcomer's token must hold something that did not exist before the restore.

| Option | Verdict |
|---|---|
| A new tenant for each vacant name | Plain addresses, default tokens and the admin's writes would fail for every new space, for good. |
| Refuse a restore under the old secret | The backup cannot know a secret that was set after it. |
| A random claim in the token | Servers would need new code during a recovery. |
| A random value in the only signing key | All users are out until every server has the key. Each gateway must know of the restore before any space opens. |
| **A second key, derived from the secret and the cluster's id** | Chosen. |

A cluster's id is drawn at its founding, and a whole restore goes into a new cluster, so no new random value is stored or spread. Gateways take both keys, and pass on a token of the second as signed at the end of time. The restore stores the end of time where it stored its own. So the rule that existed serves unchanged, and no message or row has a new layout. Restored spaces keep their tenants, tokens and sends, and the recovery waits for no server.

**Holes reviewed.** A token of the first key cannot claim that time, since an `iat` beyond the year 5000 counts as old. A store of 0.5.0 would bar such a token as too early, so the second key holds only from version 6. A change of the secret derives it from both secrets. A second restore has another id, so the first cluster's key opens nothing there.

**Cost.** Servers need the new key before a new space can have users, even if the operator has also chosen a new secret: nothing can prove that a secret is new. The restore prints the command, and the 401 names it.

**Impossible.** The restored cluster has the backup's tenants and rights. Two histories with the same backup, one with a later deletion or withdrawal and one without, give the same cluster. That is under "Not covered".

## Secrets

A request waits in a snapshot. Its secret is replaced, an attempt carries the new value, and after the restore the server quotes it. [No store can tell that text from any other](bugs/an-answer-shows-a-secret-that-a-restore-has-lost.md), so it must show none.

**Rule.** If the space's seq has leapt since a request with a secret was queued, its reply has the status, `withheld: true`, and neither headers nor body. Its failure shows no body. Each restore, noticed rollback and new era adds at least 2^32 to the seq, so the test is one subtraction, and needs no new row. `restore --space` leaves waiting requests and their records alone, and leaps less.

An earlier attempt had left replies as they were, and an error in place of the reply would have failed a payment that had succeeded. The status quotes nothing, and is what most programs go by. Fixing a request's values at its commit would have kept a change of keys from reaching it.

**Cost.** A loss of power at most of a shard's stores begins an era too, since it looks like a restore of snapshots. The requests with secrets that wait just then lose their bodies, although nothing was lost.

The simulator's server used to forget the secrets that a restore might have lost. It now quotes them all. Its checker accepts a withheld answer only for a request with a secret whose space has leapt.
