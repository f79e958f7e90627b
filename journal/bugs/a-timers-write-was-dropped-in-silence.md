# A timer's write was dropped in silence

**Found by** a tester of programs. Runs were confirmed although they left an interval whose stopper was set first, a flush that was set before its producer, a poll of the clock, or an `async` callback that threw.

**Cause.** Timers were tried out in the order in which they were set, with the clock still, and after the look at unhandled rejections.

**Fix.** They are tried in the order in which they are due, and the clock moves. An interval gets a hundred turns in place of ten, the last a year later. `AbortSignal.timeout` is an ordinary timer.

**Cost.** A handler that leaves a harmless interval runs it a hundred times. A chain of timers that only waits for the clock now ends and fails nothing, so the test's case of that writes at its end, and an endless chain was added.

**Still open.** An interval that counts more turns before it writes is dropped. No number of turns can decide that. Failing every run that leaves an interval would, but it breaks the caches of common packages.

**Tests.** `a_timer_with_a_delay_fails_its_run_…`, `known_issue_an_interval_that_counts_over_a_hundred_turns_…`.
