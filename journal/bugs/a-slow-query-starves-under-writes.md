# A slow query starves under writes (open)

**Found by** a tester of programs. A query made one load of 2.5 s, whose id came from a document that clients kept rewriting. It got no answer in 80 s of tries. With 0.2.0 it got one after about 20 s, and why is not known. In the scheduler's tests, with a write every 100 ms, a load of 700 ms gets an answer and one of 900 ms or more gets none.

**Cause.** A job gets a shield, and its space a turn, only after three losses, each of which takes a load. A reader's shield then bears with a load for 50 ms, and twice as long after each further loss (`committing/turn.rs`). But a query is dropped after 5 s, and the next try begins without losses.

**Why it is open.** No fix was tried. Two loads of 2.5 s do not fit into one call, so the turn would have to begin with the first loss and last for the whole load, which is longer than the store's first turn of 2 s. Any reader could then hold all of a space's writes for seconds. Waiting longer for a handler's loads [has stopped a space before](one-handlers-slow-loads-stopped-its-space.md).

**Test.** `known_issue_a_query_with_a_slow_load_that_a_client_keeps_redirecting_is_answered`. `a_query_that_a_client_keeps_redirecting_is_answered` is the same with a load of 200 ms.
