# Tests crowded each other out

**Found by** the full suite, on 32 cores at a load of nearly 200. `a_trigger_that_mends_a_stale_total_keeps_up_with_handlers` got 429, "the cluster gets more requests than it can handle".

**Cause.** Most tests of the API share one cluster of two threads a node. When the machine is starved, their sum overloads a lane, which rightly refuses. The tests' client repeated only a 503.

**Fix.** On the shared cluster it also repeats that one refusal, under the same key. A 429 for the test's own space still fails the test, and the tests of overload have clusters of their own.

**Also mended.** `cluster up --json` wrote its line and the newline apart. A test that closed the pipe between them ended the launcher, and a node that it had added was left running. Each line is now one write. That has no test of its own.
