# Watched queries kept their sandboxes through an outage

**Found** as a tester's lead, and shown in the scheduler's tests. While a space's wave got no answer, its long watched queries stood still with the thread's room for paused runs, and another space's long handler could not run.

**Cause.** Watched queries wait for the next closing if runs have put derived values out of date. No closing begins while a wave is in flight, and a preempted run is never dropped for its room.

**Fix.** Between closings, those that have been preempted go on, within the time that watched queries always had. Others still wait.

**Test.** `long_watched_queries_keep_no_room_for_paused_runs_…`.
