# A large run and its derived value waited for each other

**Found by** a tester of programs. A handler read 120 MB and then a derived value over 30 MB, one of whose inputs a client kept writing. Its event never ended. No release had it.

**Cause.** Once memory had run out, the handler had the one turn to read much, and the value that it waited for was lined up behind it. Only setting the handler aside broke that. It then started again, met the value out of date again, and waited twice as long.

**Twins.** A value could wait for another value in the same way. And after a commit that skips triggers, no handler runs until the followed values have caught up, which were behind a handler that had the turn.

**Fix.** A job may read if any job that waits for it has a turn of at least its size. Derived values have lines of their own, so none is ever behind a handler or a read (`running/holdings.rs`, `running/readers.rs`).

**Cost.** A lane whose memory has run out may hold the reads of one large run, of one large derived value, and of the values that those two wait for. Small derived values have an allowance beside that of other small runs.

**Tests.** `a_large_run_and_the_large_values_that_it_reads_do_not_wait_for_each_other` and `a_followed_value_does_not_wait_for_a_large_run_that_waits_for_it_to_catch_up`.
