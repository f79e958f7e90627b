# A restore listed a due timer as not run

**Found by** a developer who read the code while mending due timers' markers. `restore --space` said "Not run" of a delayed send that had fallen due since the backup, and only waited behind other events. An operator who sent it anew would have doubled it.

**Cause.** Such rows were looked up by the timer's number, but their key ends with their place behind the marker.

**Fix.** The number is taken from the row.

**Test.** `a_timer_that_has_fallen_due_since_the_backup_…`.
