# Each retry wrote a request's body

**Found by** a tester of the limits.

**How it showed.** With 2,500 requests of 100 KB whose host answered 503, a store of 1,000 MiB refused 176 of 200 other writes, and restarted 24 times for lack of room.

**Cause.** A request's key is the time at which it is due, so each wait moved its whole row.

**Fix.** From version 7, a body of over 1 KiB gets a row of its own at its first move. A request that succeeds at once costs what it did. The same load then had no write refused, and all requests arrived. Before that version, the moves are [rationed](../every-byte-takes-room.md).

**Test.** `a_large_body_is_written_only_at_its_first_retry_…`.
