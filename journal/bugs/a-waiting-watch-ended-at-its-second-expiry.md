# A waiting watch ended at its token's second expiry

**Found by** a tester of the clients. A watched query that waited for its deploy ended with `unauthorized` when its token expired for the second time, although each renewal gave a good one.

**Cause.** A refused token is renewed once, and a second refusal is final. Only a state or a lost link began that count anew, and a watch that waits gets neither.

**Fix.** An answer that makes a watch ask again also allows another renewal, as a request's wait does. A node's admission of the token still does not, since each watch may be refused after it.

**Cost.** None.

**Test.** `a watch that waits for its first state outlasts any number of tokens`.
