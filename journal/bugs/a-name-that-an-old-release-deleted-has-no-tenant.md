# A name that an old release deleted has no tenant

**Open.** Found by reading the journal. If a name was last deleted before 0.4.0, a former tenant's token from a fast clock opens the next tenant, if it was never used before its `iat`.

**Cause.** Both tenants have the number 0. That token has the very bytes of one that the next tenant's signer makes at its `iat`, so no rule can tell them apart.

**Remedy.** Change the cluster's secret. Or export the space, delete it and import it, which gives the name a number. The bug also ends when such tokens expire.

**Test.** `cli/tests/stored/deleted.rs`: `known_issue_an_unused_token_from_a_fast_clock_…`.
