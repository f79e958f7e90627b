# A suspend in a dispute misjudged cancels

**Found by** the simulator at `07727ad8`, with `--timers` and one wrong clock. In seed 171000049 a cancel that was 2.3 s early was ignored. In 171000033 one that was 1.1 s late counted.

**Cause.** A disputed stamp is read again by its monotonic clock once the time is known. A suspend during the dispute starts no new line of moments, since it looks like a clock that is set. So the stamp came out later by the suspend, and any result within its doubt was taken as exact.

**Fix.** The result is exact only if it is the stamp's own time, or an end of its doubt. Otherwise it is an upper bound, and a cancel that it leaves open is listed for an operator.

**A twin.** Moments stand still for up to a second to wait for a slower clock. In seed 5052 with `--wrong-clocks`, two stamps that were 157 ms apart had one moment, so a late cancel counted. If both stamps' times and both ends of their doubts say that more has passed, that now holds.

**Cost.** Such a cancel needs an operator.

**What no rule can see.** A suspend that is within a second as long as the clocks were apart gives the readings of a slow clock that was set right, unless [another machine has stayed awake](one-jumping-clock-misjudges-a-timer.md).

**Tests.** `a_suspend_during_a_dispute_makes_no_timely_cancel_late_…`, `a_late_cancel_does_not_count_because_a_lost_leaders_moments_…`.
