# A resumed schedule repeated ticks

**Found by** the simulator, with most clocks wrong.

**How it showed.** The clocks were set back, and a program was paused and resumed. Its handler then got ticks whose `dueAt` it had had.

**Cause.** A pause forgot how far the schedule had got. The manual even offered that as the way to follow a new time.

**Fix.** A paused schedule's key holds that time, and resuming starts after it, as a changed cron does.

Two twins were found by reading. The space remembers only its last tick, which another schedule could move back, so a schedule's own next tick now also tells how far it has got. And one that was armed in a doubt was armed again without that bound.

**Cost.** After clocks that were far ahead, a schedule must be removed and added again to follow the new time.

**What is left.** A schedule that is armed while most clocks are ahead skips the ticks until then. [Nothing tells that](../what-clocks-cannot-tell.md) from the right time: `known_issue_a_schedule_that_is_resumed_while_…`.

**Tests.** `a_schedule_that_is_resumed_after_the_clocks_went_back_repeats_no_tick`, `nor_does_one_that_is_changed_then_…`.
