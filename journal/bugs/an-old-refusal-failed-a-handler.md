# An old refusal failed a handler until the holder restarted

**Found by** a tester of the core. A handler made a value too large for its triggers, read it, and made it small again. It succeeded, failed once a client had made the value large for a while, and succeeded again after a restart.

**Cause.** Since e7706d5, private evaluations were checked against the refusals in the holder's memory.

**Fix.** The holder [judges each evaluation](a-handler-saw-a-value-that-is-an-error.md) by the value and its triggers alone.

**Cost.** Such a handler now always gets `limit_exceeded` from its read.

**Test.** `a_handler_that_makes_a_value_large_for_a_moment_fails_whatever_came_before`.
