# The checker lost a disputed event's true time

**Found by** the simulator at `07727ad8`: seed 171000161 with `--one-wrong-clock`, 171000115 with `--wrong-clocks`, and 171000071 with `--strained`. They reported early timers, an ignored cancel and needless failures.

**Cause.** In each, a clock that was a day or two ahead disputed an event's time. Before its run, the simulator set all clocks two days ahead, as it does when it heals. An executor that had missed the dispute then gave the handler the latest time, which is [a known issue](../what-clocks-cannot-tell.md). The checker finds an event's true time by what its handler saw. It found none, and took the handler's for the true one.

**Fix.** The witness also notes a disputed stamp's latest time. Judged by their true times, the timers and cancels of all three seeds are right.

**Cost.** None.

**Left.** It still raises that alarm if a handler gets a time between the stamp and its latest. In one seed of 60 with `--wrong-clocks`, a handler got the time of its run, 1.7 s after its acceptance, and the store judged the cancel rightly. Why the executor chose that time was not traced.

**Test.** The three seeds, which pass.

**Later.** The true time is now [found by the seq](the-checker-passed-wrong-times.md), which ends that alarm.
