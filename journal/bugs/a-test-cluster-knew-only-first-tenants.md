# A test's cluster knew only first tenants

**Found by** trying `tidewell/test` as a user who tests the closing of an account. After `deleteSpace`, each `cluster.client` for that name got 401, with advice to sign a
claim that the test had no way to give.

**Cause.** The engine signed for tenant 0, and the package remembered the name as having its programs.

**Fix.** Each new client asks for the present tenant. If that is not the one that last got the programs, it gets them. Older clients stay with their own tenant.

**Test.** "after a deletion, a new client is for the next tenant, which gets the programs once".
