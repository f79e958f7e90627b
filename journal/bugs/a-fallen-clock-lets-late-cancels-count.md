# A fallen clock lets late cancels count

**Open. Found by** the simulator, beside [a lag that was allowed for twice](a-lag-was-allowed-for-twice.md). Of `sim --wrong-clocks --seed 60 --seeds 200`, nine seeds failed before that fix. Six of them still do, each with a late cancel that counted: 77, 129, 153, 179, 199 and 211. They were not traced. Seed 55 fails too.

**How it showed.** In seed 55, a send was stamped while all stores' clocks were right. 61 ms later one fell back by 891 ms, for 70 ms. A cancel that was stamped 30 ms late counted.

**Cause.** A node that sees a clock fall back by under a second takes it for a missed suspend, and allows that much for *all* earlier stamps. The allowances add up, to a second at most, until the node restarts. [The design](../a-proved-time-stays.md#cancels) names this as a cost, but the manual allows it only if a clock was slow at the send's stamp, and the checker not at all.

**Fix.** None has been built. An allowance could begin at the last reading before the fall, which would clear all older stamps. Those between the two readings would stay in doubt: a stamp does not name its clock, and a missed suspend reads the same. For those, either stamps must name their clock, or the manual and the checker must allow for it.

**Test.** `known_issue_a_clock_that_falls_back_lets_late_cancels_of_older_timers_count`.
