# Another clock's jump is ignored without a majority

**Found by** a tester of the fix for [clocks that were set right](clocks-that-were-set-right-were-not-followed.md).

**How it shows.** Two of four stores are down, and a third has missed a suspend. It hears of the fourth's jump, and stays sure of the old time. Up to 7 of 12 timers of ten minutes fired within seconds.

**Cause.** Another's jump counts only once over half of the machines have been heard.

**Fix.** With [rounds](timekeeping-kept-old-times-as-proof.md), no old time counts against the clocks that are heard.

**Test.** `a_clock_that_missed_a_suspend_is_doubted_from_the_first_news_…`.
