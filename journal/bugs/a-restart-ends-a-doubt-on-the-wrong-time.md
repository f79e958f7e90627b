# A restart ends a doubt on the wrong time

**Found by** a tester of the fix for [clocks that were set right](clocks-that-were-set-right-were-not-followed.md).

**How it shows.** One of three stores is down, and a second has missed a suspend. Both survivors doubt. The one with the right clock restarts, and both then trust the wrong time. All 12 timers of ten minutes fired within 8 s.

**Cause.** A jump is known only in memory, and the other node sets its confirmed time aside only while answers tell of that jump.

**Fix.** With [rounds](timekeeping-kept-old-times-as-proof.md), no old time counts against the clocks that are heard.

**What failed.** The plan was to keep the confirmed time only as a bound once a jump is heard of. That misses a node that was down during the suspend, which has no jump to tell of.

**Test.** `a_clock_that_missed_a_suspend_is_doubted_from_the_first_news_…`.
