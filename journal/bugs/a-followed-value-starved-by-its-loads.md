# A followed value starved through its loads

**Known** from [the fix for handlers](a-handler-starved-through-a-derived-value.md). A followed value with 18 s of new loads after each write of a hot document fired its trigger only once the writes paused.

**Cause.** Only a handler's turns grew beyond 10 s. They had been denied to a value since no event ends its need: each write makes it stale again, so writers would wait for most of the time.

**Fix.** A value that has lost through the turns of 10 s, and that a followed value is or waits for, gets a handler's turns. Once through, it has no shield for twelve times its last turn. It keeps trying without one. A plain rest was rejected: it would also hold back the trigger after the writes had ended, and an import that waits for followed values.

**Cost.** Direct writes wait for one attempt's loads, for about a fifth of the time.

**Test.** `a_followed_value_with_very_slow_loads_fires_under_writes_and_then_leaves_them_alone`. The simulator's runs are too short to get there.
