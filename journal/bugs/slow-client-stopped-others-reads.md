# One slow WebSocket client stopped every read of its space

**Found by** a tester of the clients. It watched 500 queries at 200 kB/s, and another user's reads stood still for 23 of 50 s.

**Cause.** A connection polls its watches only while the client takes bytes. A watched query that was not polled kept its turn among the space's 64 reads.

**Fix.** Each poll of a query runs in a task of its own, which ends with the watch.

**Test.** `the_watched_queries_of_a_client_that_takes_no_bytes_hold_up_no_read`.
