# One node's wrong clock failed every call of a client

**Found by** a tester of the clients. With one of three nodes an hour ahead, 40 of 40 writes got `AuthError`, and a watch ended.

**Cause.** The SDK never left a node for a 401.

**Fix.** A 401 is final only when a second node gives it too. `Rebuffs` decides that for requests and watches.

**Cost.** A bad token takes one more request. If only one of several nodes is up, it gives `UnavailableError` after `timeoutMs`, and watches go on trying.

**Test.** "one node's 401 fails no call" and "one node's 401 ends no watch" in `sdk/test/mishaps.test.ts`.
