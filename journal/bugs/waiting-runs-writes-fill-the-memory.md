# Waiting runs' writes fill the memory

**Found by** a tester of the executor, in 0.6.0.

**How it showed.** 2,000 programs each wrote 900 KB, and then read a document that could not be loaded for 10 s. The node took 1.4 GB, where the manual allows 985 MiB. When they read before they wrote, it took 320 MiB.

**Cause.** A blocked run keeps its `Attempt::writes` until it starts again, even if its sandbox has been dropped. Those are not counted, so the lane does not know that memory is short, and sets no job aside.

**Fix.** A run that is dropped at a load takes its writes with it. One that stays paused needs a grant from [the node's budget](../one-budget.md) for them, and loses that if it stands still while others wait. The same load took the node to 308 MiB.

**Test.** `every_kind_of_work_stays_within_the_budget_and_gets_done`, with "runs that wait for a load", "long runs" and "values over own writes".
