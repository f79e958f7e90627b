# An upgrade of schedules held a lane

**Found by** a tester of the routes. One upgrade gave 20,000 programs 32 schedules each, and other spaces got 503.

**Cause.** Unlike other declarations, each schedule has two rows and a search for its next tick, all in the upgrade's one commit.

**Fix.** An upgrade that would add, change or remove over 32,000 is refused. That is eight for each of 4,000 programs. Schedules that stay as they are do not count, though each is still read.

**Cost.** A larger change takes several upgrades, or a deploy of each program.

**Test.** `an_upgrade_that_would_change_too_many_schedules_…`.
