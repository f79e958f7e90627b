# A former tenant's token reached the next tenant's watches

Found by testers of reads and of rights.

- Its watch got 413 if the next tenant's state was too large, and 401 if not. That was enough to spell out ids.
- It could renew a WebSocket on which the next tenant's token, or the admin's, had begun watches.
- During a deletion it got 404, which for a document means absence.

**Cause.** A watch's tenant was checked only after a first update had succeeded, and never at a renewal. The store refused for a deletion before it looked at the token.

**Fix.** Topics are kept apart by the tenant that their watchers name, and name it from their first call, so the store reads nothing for another. Any error but a 503 is told only after the token has been checked. A socket's watch has one check for its first token and for each later one, and tells nothing more until the store has taken that token. During a deletion the store checks a user's token first.

**Cost.** The admin's and users' watches of the same targets no longer share a state. After a renewal, each watch's next update waits for one call.

**Test.** `cli/tests/api/tenants.rs`: `no_error_of_a_watch_…`, `a_former_tenants_token_renews_…`. `store/tests/shard/tokens.rs`: `a_token_is_refused_as_a_former_tenants_…`.
