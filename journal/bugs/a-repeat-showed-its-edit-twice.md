# A repeat showed its optimistic edit twice

**Found by** a tester of the clients. A balance went 100, 95, 90, 95 when the user repeated a call that the client had already pursued to its commit.

**Cause.** The client forgot the key with the outcome, although the application had never heard that.

**Fix.** The client remembers the last 10,000 committed keys, and adds no edit under one of those or under an open key. A pursuit's success leaves the key open, so a refused repeat is not said to have changed nothing.

**Tests.** "a repeat adds no edit after the client has pursued the call to its end".
