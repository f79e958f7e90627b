# A browser's dead idle connections used up a call

**Found by** a tester of the clients. With six of them, a small `put` failed after 30 s, although new connections worked.

**Cause.** Each attempt took the next one, with doubled patience.

**Fix.** After a timeout, a page sends six questions for `/healthz` at once, which take them all. The `put` then took 7.3 s in Chromium.

**Test.** `a page uses up its dead idle connections at once`.
