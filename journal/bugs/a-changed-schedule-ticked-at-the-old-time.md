# A changed schedule ticked at the old one's time

Found by a tester who followed up suspicions. A tick waited behind a backlog, a deploy made the job `@yearly`, and it ran within seconds. It was also known that changing a cron after all clocks had gone back repeated a tick.

**Cause.** A deploy carried an overdue tick over to any new cron. It ignored the last tick if that lay in the future.

**Fix.** The tick stays only if the new cron has a time between it and now. A changed cron goes on from the last tick, as an unchanged one does.

**Cost.** After the clocks have gone back, only pausing and resuming makes a schedule go by the new time, and that repeats ticks.

**Test.** `store/tests/shard/schedules.rs`: `a_changed_schedule_does_not_tick_…`, `a_cron_that_is_changed_after_…`.
