# A handler committed a disputed time

**Found by** a reading of the manual, which admitted it.

**How it showed.** With one wrong clock and one machine down, a handler got the leader's `Date.now()`, however wrong. A schedule that a slow leader armed ticked for a time before its deploy.

**Cause.** An event carries the doubt of its time, but only timers heeded that.

**Fix.** A run that asks for a disputed time is dropped, and starts again once its node knows the time. Its event then gets the latest time that it can have had, which is exact if the process that stamped it runs it. Handlers that do not ask go on. A schedule is armed by the latest clock, and again once the time is known.

**A wrong guess.** Another process at first took the time of the run if a clock had been far ahead. With `--wrong-clocks`, seed 9237 then had a timer fire before its sender's `Date.now()` plus its delay. Now a clock whose time has still not come is ruled out. One that was ahead by less than the wait still made the time later than the acceptance. So an executor now remembers the disputes that it has seen. If both of an event's clocks have moved on by as much, that is its age, whichever was right. A process that saw nothing of the dispute [cannot tell](../open-cancels.md#what-no-rule-can-settle), and takes the latest clock's time. It used to take the time of the run if too few clocks had been heard, which made a timely cancel look 845 ms late in a simulated seed.

**Rejected.** Refusing all events in such a doubt would stop programs that never read the time.

**Cost.** While the clocks disagree, a program that reads the time stands still. At first any use of `ctx.event` waited too, as a tester of the fix found.

**Tests.** `a_handler_that_reads_a_disputed_time_waits_for_the_right_one`, `a_handler_on_another_machine_gets_the_right_time_…`, `a_schedule_that_is_deployed_in_a_doubt_ticks_for_no_earlier_time`.
