# A timer's event was stamped a millisecond before it was due

**Found by** a checker of real processes under faults: 2 of 3,474 delayed sends in one run, and three more in two others. All went to their own space.

**Cause.** A held timer goes by the monotonic clock, and an event's time by the wall clock. Each is rounded down to a millisecond, so their difference wavers by one. A commit used to lie between the firing and the stamp, and hid that. A send within a space is now accepted by the very edit that fires it.

**Fix.** The stopwatch of held timers waits for a wall clock that is up to 50 ms behind it. By reading, the time that a restarted store recalls could be ahead of its stamps in the same way, so it is now capped by them.

**Rejected.** Stamping the event with its timer's date: the next event could then have an earlier time.

**Tests.** `a_held_timer_waits_for_a_wall_clock_…` and `the_time_that_has_surely_come_is_never_after_…`.
