# A limit outlasted its backlog

**Found by** a tester of events. A space that had been idle for 10 s was still `overloaded`.

**Cause.** A limit stands for as long as its events had waited, so that slow waves can renew it. Nothing ended it sooner, so a later burst could be refused too.

**Fix.** Once the queue is empty, the limit lasts at most a second and twice the gap between the last waves.

**Cost.** A flood that pauses for longer must be noticed anew.

**Test.** `a_limit_ends_soon_after_its_backlog_however_long_the_events_had_waited`. `a_wait_that_grows_or_stands_…` had expected the limit to outlast its load by nine seconds, and now expects one.
