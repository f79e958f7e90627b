# Two callers of a query that cannot end held a space's writes

**Found by** a tester of programs, in [the fix for slow queries](a-slow-query-starves-under-writes.md). No release had the bug.

**How it showed.** Two clients repeated a query that needs more than 5 s. Each call got a turn, none ended, and writes were held for 42 s of 45.

**Cause.** A space remembered only the last call that had such a turn. When the earlier one was dropped, it was not known as a turn in vain, so the pause of 30 s never began.

**Fix.** One call at a time has such a turn. If it is dropped, the space also forgets any query that starved meanwhile.

**Cost.** A second starved query waits until the first has ended.

**Test.** `two_callers_of_a_query_that_cannot_end_leave_writers_most_of_the_time`.

## Ordinary turns

A tester of this fix gave the query many quick loads. Each call then lost often enough for the ordinary turns of about a second, and writes were held for 35 s of 45.

**Fix.** The call that has had a whole turn in vain gets no turn at all for those 30 s.

**Cost.** If it failed only for a passing cause, such as an outage of its loads, it can go on losing to writes for 30 s.

**Still open.** Calls that differ in their arguments or user each get their own turns, and so does a derived value that a query waits for. Before its time is up, nothing tells such a call from one that a turn would get through. To bar a query by its name, or all of a space's, would let one caller starve the sound calls of others, so that was not built.

**Tests.** `callers_of_a_query_with_too_many_loads_leave_writers_most_of_the_time` and `known_issue_queries_that_cannot_end_and_all_differ_hold_writes_most_of_the_time`.
