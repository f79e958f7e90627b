# Three recovering copies wait for each other

**Open. Found by** the simulator, with seed 9101762 at commit `9c43907`.

**How it shows.** After a restore from snapshots and further faults, the three copies of one shard stay recovering, at entries 117, 138 and 142. None is called damaged, and the newest has no route. No answer was wrong.

**Cause.** Not yet looked for. The faults may be beyond the model.

**Test.** `known_issue_three_recovering_copies_may_wait_for_each_other`, which only reports.
