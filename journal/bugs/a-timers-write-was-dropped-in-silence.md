# A timer's write was dropped in silence

**Found by** a tester of programs. Runs were confirmed although they left an interval whose stopper was set first, a flush that was set before its producer, a poll of the clock, or an `async` callback that threw.

**Cause.** Timers were tried out in the order in which they were set, with the clock still, and after the look at unhandled rejections.

**Fix.** They are tried in the order in which they are due, and the clock moves. An interval gets a hundred turns in place of ten, the last a year later. `AbortSignal.timeout` is an ordinary timer.

**Cost.** A handler that leaves a harmless interval runs it a hundred times. A chain of timers that only waits for the clock now ends and fails nothing, so the test's case of that writes at its end, and an endless chain was added.

**Intervals that count.** No number of turns shows that an interval never writes, and failing every run that leaves one breaks caches that sweep themselves. But a program can only write through its argument. So if an interval outlasts its trial, the engine counts the references to `ctx` and its six lasting methods, after a collection. The run fails if there are more than at its start.
A harmless interval now fails its run too if the program keeps `ctx` in a variable of its module. One without `ctx` that would first log or throw after a hundred turns is still dropped.

**Tests.** `a_timer_with_a_delay_fails_its_run_…`, `an_interval_that_never_ends_fails_its_run_…`.
