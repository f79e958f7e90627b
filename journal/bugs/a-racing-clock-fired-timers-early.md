# A racing clock fired timers early

**Found by** a tester. With one machine's clocks three times as fast, two sends once came 1.1 s early. It did not recur among 4,800 sends on real processes, but the tests' fleet shows the same 1.1 s.

**Cause.** A node goes by its own clock up to half a second beyond the others' readings, and carries those forward by its monotonic clock. At that pace they gain 667 ms between two questions. Both add up only in the moment before the clock counts as wrong.

**Fix.** A node whose clock is between a quarter of a second and a second ahead asks at every tick.

**Cost.** Such a node asks four times as often.

**What it rests on.** Readings are still carried forward by the monotonic clock. Where answers are lost or relayed they are seconds old, so its pace must be roughly right there.

**Test.** `a_machine_that_starts_to_run_three_times_as_fast_…`.
