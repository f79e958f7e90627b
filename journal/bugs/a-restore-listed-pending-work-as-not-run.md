# A restore listed pending work as not run

**Found by** a tester who followed up earlier leads. `restore --space` printed `Not run` for a delayed payment that was still pending, and that then ran. An operator who made up for it paid twice.

**Cause.** The list came from the backup alone.

**Fix.** While the space is closed, the command sends those rows to the store, which says which of that work it still has. That is left out. The step and its answer have their old form.

**Left.** A send that has left since the backup is listed, even if the event that it became is still waiting. The manual says that listed work may have run.

**Tests.** `a_restore_of_one_space_tells_which_of_the_backups_work_is_still_pending` and `one_space_is_put_back_in_a_cluster_in_use_…`.
