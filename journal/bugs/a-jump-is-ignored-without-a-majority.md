# Another clock's jump is ignored without a majority

**Open. Found by** a tester of the fix for [clocks that were set right](clocks-that-were-set-right-were-not-followed.md).

**How it shows.** Two of four stores are down, and a third has missed a suspend. It hears of the fourth's jump, and stays sure of the old time. Up to 7 of 12 timers of ten minutes fired within seconds.

**Cause.** Another's jump counts only once over half of the machines have been heard.

**Left to try.** It also counts once the others have been silent for 3 s.

**Test.** `known_issue_with_half_of_the_stores_down_…`.
