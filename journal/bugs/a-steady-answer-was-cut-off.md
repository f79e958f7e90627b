# A steady answer was cut off after 30 s

Found by a tester of the clients, and a review. A body that streamed for 33 s was asked for again and again.

**Cause.** The timeout covered the whole attempt.

**Fix.** 30 s bound a silence, and 10 minutes the attempt. A slow server can therefore hold a place for longer.

**Test.** `cli/tests/api/connections.rs`: `an_answer_may_take_longer_than_a_silence`.
