# Giving up many large requests stopped a shard

Found by a tester of the core. After a removal of their program, 600 waiting requests of 200 KB became failures in one tick, and the entry could not be sent.

**Cause.** A request that is given up or put off takes no place, so only the count of turns bounded a tick's writes.

**Fix.** A tick starts no further turn once it has written 1 MiB.

**Test.** `store/tests/shard/http.rs`: `large_requests_that_cannot_start_…`.
