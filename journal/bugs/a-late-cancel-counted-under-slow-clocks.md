# A late cancel counted under slow clocks

**Found by** a tester who read the [fix for fast clocks](a-cancel-missed-its-timer-under-fast-clocks.md). It was shown in a test of the store, and not with processes.

**Cause.** A leader that had heard under half of the clocks refused events only while a timer with a key was overdue by those clocks. If all of them were behind, it accepted an event after the timer's date, and that event could cancel it.

**Fix.** Such clocks prove nothing in either direction, so the leader refuses while any timer with a key has a date.

**Cost.** Until the leader has heard half of the machines, those spaces refuse events from the start, where they used to do so from their first such timer's date. Over 256 dated timers count as one with a key.

**Tests.** `a_late_cancel_is_refused_under_clocks_that_are_behind` in `store/tests/shard/unknown_time.rs`. The test beside it, in which a space takes events, now sets its timer with a key during the doubt, so that it has no date.
