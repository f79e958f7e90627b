# The repeat of an optimistic call failed, and then ran

**Found by** a tester of the clients, whose load made 12 such cases. A call timed out while the token function hung. Its repeat under `error.key` threw that function's own error, which means that nothing was sent. The client then sent the call, so a user who tried anew paid twice.

**Cause.** The transport wraps an error only if an attempt has left. The layer above it goes on with any call whose outcome it has once called unknown.

**Fix.** That layer now throws an `UnavailableError` whenever it keeps the call.

**Cost.** None.

**Test.** `a repeat that gets no token does not call an open call unsent`.
