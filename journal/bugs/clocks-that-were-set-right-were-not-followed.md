# Clocks that were set right were not followed

**Found by** a tester of the fix for [wrong clocks without a majority](wrong-clocks-without-a-majority.md). The first three ways are regressions of it.

**How it showed.**

1. Beside as many stopped executors as stores, a step of all clocks left a doubt for good. Timers were late and deletions got 503.
2. If those clocks were set one by one, all nodes went on by the old time. Timers were early and fresh keys were refused.
3. An objection that arrived after its receiver's clock had been set moved the time by the step once more. Timers were early.
4. Beside a dead store, the clock that had missed a suspend outvoted the one that had not. Timers were early.

**Cause.** Every machine of the map counted towards the majority, and stopped executors stay there. A confirmed time was handed from node to node although no clock showed it. An objection was relative to a wall clock, and was trusted alone. A time that was confirmed before a suspend passed for sure after it.

**Fix.** Only machines with a store count. A confirmed time holds only while some clock shows it and none has jumped past it, so answers say whether their clock has jumped. An objection names no time. It makes its receiver ask all stores again and forget those that stay silent for 3 s, and a store sends one to all nodes when its clock jumps. Half of the machines end a doubt if they agree and the rest are silent, since half include a right clock.

Two other rules were rejected. If silent machines did not count, or if any clocks that agree ended a doubt, a wrong minority that is cut off would believe itself.

**Cost.** The promise on timers now counts the machines with a store, not all. Executors' clocks no longer outvote a store's, so a single store's clock is the cluster's. A clock that wrongly jumps ahead beside a dead store cannot be told from a suspend, so both survivors doubt, and new timers are late. A jump of a store's clock makes every node ask every store once.

[Rounds](timekeeping-kept-old-times-as-proof.md) have since replaced these rules. [A missed suspend](a-missed-suspend-is-believed-for-a-moment.md) is still believed for a moment.

**Tests.** In `node/src/timekeeping/tests/`: `stopped_executors_…`, `a_time_that_no_clock_shows_…`, `a_late_objection_…`, `beside_a_dead_machine_a_clock_that_missed_…`, `a_doubt_ends_…` and `random_steps_delays_and_deaths_…`. The forward jump left `beside_a_dead_machine_a_wrong_clock_yields_…`, which had asked for the fourth way.
