# A handler gets an error that a value never held

**Found by** a tester of the [rule for large values](a-handler-saw-a-value-that-is-an-error.md), which brought it in. A stored value of 250 kB gained 80 triggers, and every read went on giving it. A handler that wrote an unrelated document and then read it failed with `limit_exceeded`: 5 times of 100, and 95 with a slow input.

**Cause.** A value that gained triggers was judged only when it was next computed. A handler that has written evaluates any value that may be stale, and that result was judged. The shared check found its inputs unchanged, and kept it. For the same reason an unchanged write of its input made it an error only after a restart.

**Fix.** Triggers count like an input. Each node knows the greatest length that it has had, and a deploy that adds a trigger makes those dirty for which that is now too much. A holder that opens a space does the same for the deploys in its change rows. Removing triggers already made such errors dirty. A twin: a run without writes could commit on the value just after that deploy, so the store now refuses any wave with runs that has missed a deploy, in a space with triggers on derived values.

**Also.** That deploy weighed every derived value of the space, so thousands of them cost their square. It now looks only under the prefixes that it adds. In the scheduler's test world, where each deploy added a value and its follower, the fifth thousand took 6 s before and takes under 0.3 s, like the first. That was measured outside the tests, as no test asserts a speed. A deploy that follows all values still looks at each.

**Cost.** The graph does not store lengths, so a holder takes a value that it found stored for 1 MiB. If a deploy brings such a value to 16 triggers or more, it is computed once more, and the uncommitted runs start again. A wave whose runs wrote nothing is sent again if a deploy overtakes it.

**Tests.** `all_readers_agree_on_a_stored_value_that_gains_and_loses_a_trigger` and the four after it in `scheduler/large_values.rs`.
