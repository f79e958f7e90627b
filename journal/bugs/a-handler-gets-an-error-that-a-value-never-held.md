# A handler gets an error that a value never held

**Open. Found by** a tester of the [rule for large values](a-handler-saw-a-value-that-is-an-error.md), which brought it in. A stored value of 250 kB gained 80 triggers, and every read went on giving it. A handler that wrote an unrelated document and then read it failed with `limit_exceeded`: 5 times of 100, and 95 with a slow input.

**Cause.** A value that gains triggers is judged only when it is next computed. A handler that has written evaluates any value that may be stale, and that result is judged. The shared check finds its inputs unchanged, and keeps it. For the same reason an unchanged write of its input makes it an error only after a restart.

**A fix is left to try.** Compute such values again at the deploy that adds the triggers, and when a space opens.

**Also.** That deploy weighs every derived value of the space, even if none is large. Thousands of such deploys cost their square: the sixth thousand took 3 to 5 s of CPU time, against 0.2 s.

**Test.** `known_issue_a_handler_gets_an_error_…` in `scheduler/large_values.rs`.
