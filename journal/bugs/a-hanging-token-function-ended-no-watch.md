# A token function that hung never ended a watch

**Found by** a tester of the clients. With a `timeoutMs` of 2 s, no error came in 38 s.

**Cause.** That time began only with a rejection.

**Fix.** Seven seconds without an answer count as one.

**Tests.** "watches end when their token function hangs".
