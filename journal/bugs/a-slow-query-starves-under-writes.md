# A slow query starved under writes

**Found by** a tester of programs. A query made one load of 2.5 s, whose id came from a document that clients kept rewriting. It got no answer in 80 s of tries. With 0.2.0 it got one after about 20 s, since a run that nobody awaited went on losing until its turn was long enough. No release had the bug. In the scheduler's tests, with a write every 100 ms, a load of 700 ms got an answer and one of 900 ms or more got none.

**Cause.** A job gets a shield, and its space a turn, only after three losses, each of which takes a load. A reader's shield then bears with a load for 50 ms, and twice as long after each further loss (`committing/turn.rs`). But a query is dropped after 5 s, and the next try began without losses.

**Fix.** A space remembers one query that was dropped after more than one loss, for 10 s. The same call then begins with a turn that bears with its loads for the whole call, and the executor prolongs the turn at the store. If it loses as the turn begins, it starts again at once.

**Cost.** That call holds the space's direct writes, and the handlers that would spoil it, for up to 5 s. If it does not end even so, no call gets such a turn for 30 s.

**Not taken.** Going on with the state at which the query began would hold nobody. But the executor keeps no old states of ranges, indexes and derived values, so it would have helped only queries that read single documents.

**Tests.** `a_query_with_a_slow_load_that_a_client_keeps_redirecting_is_answered_at_its_second_try` and `a_query_that_cannot_end_even_in_a_turn_leaves_writers_most_of_the_time`.
