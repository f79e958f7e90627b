# A median of wrong clocks fired a timer ahead of its cancel

**Found by** the simulator, with `--wrong-clocks` and seed 64000033 at commit `95055c20`. A send with a delay of 968 ms left after 143, and its cancel came after 148.

**Cause.** Three clocks were off by 0, −2.5 and −3.8 s. A node takes the median, which is right if only one is wrong. So the leader was sure of the second, and gave
the timer a date by it. When that clock was set right, 58 ms later, the date had passed. Two wrong clocks of three are beyond the fault model, but here the node could see it: no two agreed.

**A wrong guess.** The first reading of the log blamed the leader's crash and its successor's clock. The timer had fired 660 ms before that crash.

| Option | Verdict |
|---|---|
| Doubt whenever most clocks contradict the median | Three machines without NTP drift seconds apart, and would be in doubt for ever. |
| Doubt when such a median leaves the time on which clocks last agreed | One of those machines would go by its old time for ever after a suspend. |
| Never date a timer before its event's stamp and delay | A leader whose clock was days ahead would make it days late. |
| **As the second, but only while some clock still shows the agreed time** | Built. The doubt spans both, and new timers go by a monotonic clock. |

**What no rule can see.** If the two wrong clocks agree, all readings are those of a cluster whose clocks were all ahead, and of which two have been set right. Nodes must follow them.
With the fix, one of 900 seeds with `--wrong-clocks` failed so: in 71011218 two clocks were 1.6 and 2.2 s behind, and a timer was 739 ms early. The checker does not excuse that.

**What timers can do.** They need not follow. For an hour after the known time has gone back, new timers are held on their space's stopwatch, and their stamps span both times.
So none fires early if the clocks return, and a cancel that only one of the two times makes late is listed for an operator. That costs each space with such timers a write a second.
`two_of_three_clocks_that_go_back_alike_…` shows it. Clocks that drift behind, start behind, or stay behind for longer still look like a suspend when they are set right, as does the clock of a cluster on one machine.

**Why that stays.** A timer of half an hour is set, and a minute later most wall clocks leap an hour ahead of their monotonic ones. Either they were behind and have been set right, or the machines were
suspended. All readings and messages are the same. In the first run the timer must wait, and a cancel counts. In the second it is overdue, and a cancel must not count. Only the second is within the fault model.
Holding every timer on its stopwatch was built and run. In the simulator's missed suspend, overdue timers then did not fire, or late cancels went to an operator.

**Tests.** `two_of_three_clocks_that_go_wrong_differently_…` had timers of 30 s fire after 2. `a_median_that_most_clocks_contradict_…` has up to seven machines,
and `clocks_that_have_slowly_drifted_apart_raise_no_doubt` rules out the first option.
