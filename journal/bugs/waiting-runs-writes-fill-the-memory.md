# Waiting runs' writes fill the memory

**Open. Found by** a tester of the executor, in 0.6.0.

**How it showed.** 2,000 programs each wrote 900 KB, and then read a document that could not be loaded for 10 s. The node took 1.4 GB, where the manual allows 985 MiB. When they read before they wrote, it took 320 MiB.

**Cause.** A blocked run keeps its `Attempt::writes` until it starts again, even if its sandbox has been dropped. Those are not counted, so the lane does not know that memory is short, and sets no job aside.

**Planned fix.** One memory budget for each node, which a run's writes draw on as it makes them. No fix was tried.

**Test.** `known_issue_runs_that_wait_for_a_load_keep_their_writes_…`. With the read first it passes.
