# The checker passed wrong times and late cancels

**Found by** a review of the simulator's judges.

| Gap | Now |
|---|---|
| Nothing compared a handler's time with the true one. | `WrongTime`: it is exact under right clocks, and within a second under one wrong clock. A disputed one may be as late as its run, which is a known issue. Triggers are not judged, since a deferred one has an earlier time than its seq. |
| A time that no store had stamped was taken for the true one. | The true time is found by the event's seq. |
| A cancel that was in time by its handler's time always passed. | It must not be over a second late in truth, unless two stores' clocks were wrong. |
| `--timers` knew only when a post was sent and answered. Any listed failure excused any missing timer. | It goes by the true times of acceptance, and by each failure's key. That found [more failing seeds](one-jumping-clock-misjudges-a-timer.md). |

**Tests.** `a_handler_must_be_shown_the_true_time_…`, `a_cancellation_that_seems_in_time_must_not_count_…`.
