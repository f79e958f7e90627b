# A late cancel counts in one seed

**Open. Found by** the simulator, after [the fixes for one jumping clock](one-jumping-clock-misjudges-a-timer.md): `sim --timers --seed 181000261`, one of 300. A cancel that came 1,523 ms late counted. The 1,341 seeds that were run with those fixes had all passed.

**Cause.** Untraced. It may be one of the two cases that those fixes left.

**Fix.** None has been tried.

**Test.** `known_issue_a_late_cancel_can_count_under_one_wrong_clock` replays that seed, so any change can lead it elsewhere and leave the bug.
