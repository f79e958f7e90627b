# Stopped executors hid the running one

**Found by** a tester of large clusters, who replaced the only executor under a new name, as a container platform does. After 39 replacements, one store's spaces never ran their events, while the executor was up and ready.

**Cause.** The map keeps executors that have stopped. A store probed only the first 32 of a fixed order.

**Fix.** Any executor that has lately answered is a candidate, wherever it is in the order. While too few answer, the store also scouts all others in turn, newcomers first: one in each round of 200 ms, or 16 while none answers.
A newcomer is found in the next round. A store that has just started needs up to 21 s among 1,000 that have stopped.

Scouting from the very start would save 8 s of that. But every store of a large cluster would then dial 16 more nodes just when all are starting.

**Test.** `the_only_executor_that_runs_is_found_…`.
