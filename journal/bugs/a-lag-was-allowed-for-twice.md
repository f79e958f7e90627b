# A lag was allowed for twice

**Found by** the simulator: `sim --feeds --seed 16`, after changes for speed had shifted its run. The bug came with [the fix for slow clocks](a-timely-cancel-lost-to-a-slow-clock.md).

**How it showed.** A send with a key was stamped with the right time. Its cancel was stamped 235 ms after it was due, and counted.

**Cause.** The leader's clock was 285 ms slow. For about half a second after the send it was not outvoted, so the leader stamped by it, and those stamps recorded a lag of 257 ms. Then its time stepped forward by 249 ms. It took that step as a sign that all earlier stamps were so much too early. But the slow ones had said so themselves, and got the allowance twice. The others had been right.

**Fix.** A step counts only as far as it exceeds the lag that the node's stamps have recorded, [unless another node made the stamp](a-wide-reading-hides-a-fall.md). A node that has not yet seen the clocks agree counts the whole step as before, since it may have missed a fall, and stamps without a lag.

With the fix, the seed's debug log is the same up to the line where the timer used to wait for a cancel.

**Cost.** 0.6.0 records no lag. So beside it, a timer that it has stamped by a slow clock can lose a cancel that was timely by less than the lag, as it does under 0.6.0 alone, unless the new leader has seen that clock fall back. This follows from the code, and was not run.

**Tests.** `a_step_that_only_makes_up_a_recorded_lag_…` and `a_node_that_started_beside_a_slow_clock_…`. Without the fix, the first finds allowances of 600 and 550 ms.

[A clock that falls back](a-fallen-clock-lets-late-cancels-count.md) still has a like effect.
