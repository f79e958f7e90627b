# `status` called a stuck space idle

Found by a tester. `status --space` said "none, the space is idle" of any space without an executor.

**Cause.** It did not look at the pending events.

**Fix.** It says that work waits, if events do or the space is stuck.

**Test.** `cli/src/commands/status.rs`: `a_space_without_an_executor_…`.
