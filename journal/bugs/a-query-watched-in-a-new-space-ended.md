# A query that was watched in a new space ended for good

**Found by** a tester of the clients. A page that opened before the space's first deploy never got a result.

**Cause.** The package took every `not_found` that begins with "the space" for a deletion, also "the space has no program".

**Fix.** Only the message of a deletion is final. Its code is the same, and nodes of 0.4.0 send no other mark.

**Test.** "a watched query waits for a new space's first program" in `sdk/test/watches.test.ts`.
