# One wrong clock moved or stopped the time

Found by testers of the connectors and of the clients' record. The code is in `node/src/cores/time/`, and so are the tests.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| With one clock 8% fast and a machine down, sends of 70 s came 5 s early, ahead of their cancels. | In a doubt, delays go by the leader's monotonic clock, which drifts and slews with its wall clock. | Answers already carry the other's monotonic reading. In a doubt, moments stand still for as much as this clock has surely gained on any other. | `in_a_doubt_a_clock_that_runs_fast_…` |
| With two of five machines long gone, one slow clock stopped all ticks and timers. | The gone machines were counted, so two wrong clocks of three seemed possible. | Unless half of all clocks agree, only machines that answer or hold a copy count. | `machines_that_are_gone_…` |
| After two steps of 0.9 s, `Date.now()` was 1.8 s off. | A clock that all had agreed with was believed until the next comparison. | Each reading is compared with the verdict's bounds. | `a_clock_that_leaves_in_small_steps_…` |

**Cost.** In a doubt, another machine's slow clock makes delays as much longer.

**A twin.** Such a clock also [forgot keys early](a-fast-clock-forgot-keys-early.md).
