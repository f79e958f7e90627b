# Two callers of a query that cannot end held a space's writes

**Found by** a tester of programs, in [the fix for slow queries](a-slow-query-starves-under-writes.md). No release had the bug.

**How it showed.** Two clients repeated a query that needs more than 5 s. Each call got a turn, none ended, and writes were held for 42 s of 45.

**Cause.** A space remembered only the last call that had such a turn. When the earlier one was dropped, it was not known as a turn in vain, so the pause of 30 s never began.

**Fix.** One call at a time has such a turn. If it is dropped, the space also forgets any query that starved meanwhile.

**Cost.** A second starved query waits until the first has ended. Queries with many quick loads still get the ordinary turns of about a second, which can add up to most of the time.

**Test.** `two_callers_of_a_query_that_cannot_end_leave_writers_most_of_the_time`.
