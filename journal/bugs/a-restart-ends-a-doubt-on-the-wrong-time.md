# A restart ends a doubt on the wrong time

**Open. Found by** a tester of the fix for [clocks that were set right](clocks-that-were-set-right-were-not-followed.md).

**How it shows.** One of three stores is down, and a second has missed a suspend. Both survivors doubt. The one with the right clock restarts, and both then trust the wrong time. All 12 timers of ten minutes fired within 8 s.

**Cause.** A jump is known only in memory, and the other node sets its confirmed time aside only while answers tell of that jump.

**Left to try.** A node that hears of a jump past its confirmed time keeps that time only as a bound, until it hears a majority.

**Test.** `known_issue_a_restart_after_a_suspend_…`.
