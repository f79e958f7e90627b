# Tests crowded each other out

**Found by** the full suite, on 32 cores at a load of nearly 200. `a_trigger_that_mends_a_stale_total_keeps_up_with_handlers` got 429, "the cluster gets more requests than it can handle".

**Cause.** Most tests of the API share one cluster of two threads a node. When the machine is starved, their sum overloads a lane, which rightly refuses. The tests' client repeated only a 503.

**Fix.** A lane refuses only what has waited in its queue, and that forms behind large writes or hundreds of calls. The tests that make those have clusters of their own (`Space::alone`), so any 429 fails a test.

**What failed.** At first the client repeated that refusal on the shared cluster. A reviewer pointed out that a needless one would then pass.

**Also mended.** `cluster up --json` wrote its line and the newline apart. A test that closed the pipe between them ended the launcher, and a node that it had added was left running. Each line is now one write. That has no test of its own.
