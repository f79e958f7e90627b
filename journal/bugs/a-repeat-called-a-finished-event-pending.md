# A repeat called a finished event pending

**Found by** a tester of the core, with a retention of 8 s and a client whose clock was 6 s ahead. A repeat of a post got `done`, then `accepted` for 6 s, and then `key_expired`.

**Cause.** A UUIDv7 key from the future is kept for longer than its event's outcome, and a missing outcome was taken for a pending event.

**Fix.** An event that is neither queued nor has an outcome gets `key_expired`. It costs nothing.

**Test.** `a_key_that_outlives_its_outcome_does_not_call_the_event_pending`.
