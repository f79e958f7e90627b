# A longer retention let forgotten keys run again

**Found by** a tester of events, from reading the code.

**Cause.** An unknown UUIDv7 key was refused only if it was older than the present retention. After that was raised, keys that had been forgotten under the old one looked young enough.

**Fix.** A space notes how far back its keys reached when it last forgot some. That span grows with the age clock, up to the retention.

**Considered.** Noting the wall clock's time. One reading from a clock that had jumped ahead would then refuse fresh keys long after it was right again.

**Cost.** About ten bytes in the header of a space that has forgotten keys.

**Test.** `a_longer_retention_does_not_let_a_forgotten_key_run_again`.
