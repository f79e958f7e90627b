# A resumed schedule repeated ticks

**Found by** the simulator, with most clocks wrong.

**How it showed.** The clocks were set back, and a program was paused and resumed. Its handler then got ticks whose `dueAt` it had had.

**Cause.** A pause forgot how far the schedule had got. The manual even offered that as the way to follow a new time.

**Fix.** A paused schedule's key holds that time, and resuming starts after it, as a changed cron does.

**Cost.** After clocks that were far ahead, a schedule must be removed and added again to follow the new time.

**What is left.** A schedule that is armed while most clocks are ahead skips the ticks until then. Nothing tells that from the right time.

**Test.** `a_schedule_that_is_resumed_after_the_clocks_went_back_repeats_no_tick`.
