# A repeated deletion erased the name's next tenant

**Found by** testers of the clients and of the operator's tools.

**How it showed.** With no fault, a repeat of `DELETE S` under its own key erased the next tenant, if its first attempt had joined a deletion under way, or if the name had been deleted again since.

**Cause.** The tombstone had room for one key: that of the request which began the last deletion.

**Fix.** Each request that begins or joins a deletion leaves a row, which erasure spares and a backup holds. The rows are kept for good, as the one key was: expiring them would save a few dozen bytes for each deletion, and risk a tenant. An unknown UUIDv7 key that is older than the retention gets `key_expired`, as for any write. The key in a tombstone of format 2 is carried through later deletions; those that format 2 had dropped are not known.

Nothing tells the repeat of a request without a key from a new one, and proxies and HTTP libraries repeat a `DELETE` by themselves. So it is refused if the name has been deleted before and stores something again. Requiring a key always would have broken scripts that never use a name twice. The command and the SDK send a key with each deletion, as they did before.

**Cost.** A script that deletes a name's later tenants needs a key. A keyless repeat that comes before the next tenant has stored anything is a new deletion, and ends the tokens that were signed in between.

**Tests.** `each_key_that_began_or_joined_a_deletion_spares_all_later_tenants`, `a_deletion_that_is_repeated_without_a_key_spares_the_next_tenant`.
