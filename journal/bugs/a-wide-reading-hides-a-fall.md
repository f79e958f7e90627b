# A wide reading hides a clock's fall

**Partly open. Found by** a tester of [the narrower allowance](a-fallen-clock-lets-late-cancels-count.md), on real processes.

**How it showed.** One of three stores was down. The leader's clocks missed a suspend of 370 ms, and it stamped sends at once. The third store returned, the leader stopped, and the second judged cancels that came about 125 ms before their sends were due.
It let 12 of 37 lose, in 6 of 12 runs. Before that change and [the one for lags](a-lag-was-allowed-for-twice.md), none of 75 lost.

**Cause,** from reading. The second store's question waited through the suspend, so that reading agrees with the clock both before and after it, and no fall shows. The store's own step had covered those stamps. But the lag that it had recorded now cancelled the step,
although the leader's first stamps had none. And the reading seemed to bear the time out until a moment within the suspend, which is later than those stamps.

**Fix.** The cancelled part of a step still counts for other nodes' stamps, and a step covers the stamps that precede the last reading by as much.

**Tests.** `a_lag_that_this_node_has_recorded_…` and `a_step_covers_stamps_that_precede_…`.

**Still open, and older than those changes.** With all three stores up, the next leader makes no step, and the fall is its only sign. With a suspend of 800 ms, timely cancels lost in 2 of 5 runs before them, and 2 of 4 after.
Measuring a fall from the last tight reading should mend it, and has not been tried. `known_issue_a_reading_that_waits_through_a_suspend_…` shows it.
