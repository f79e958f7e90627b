# An executor that keeps running fences the stores that come back from snapshots

**Found by** a tester of the operator's tools. 0.3.0 only mended the manual. [Fences made by the heir](../fencing.md#fences-made-by-the-heir) ended it later, and the known issue's test became `an_executor_that_outlives_a_restore_stops_no_store_…`.

**How it shows.** All stores are put back to before a `cluster recover` or `cluster resume`. The manual said that executors may keep running. Each store that had been fenced exits at its first handshake with one, and saves the fence. The others wait for it, and nothing serves. Its last words advised emptying it, which loses what only its snapshot had.

**Cause.** An executor's map of a lost history is ignored, but its fences are not.

**Why a store cannot tell.** A restored store has the very disk of one that died at the time of its snapshot, was named as lost, and now starts again. In both cases an executor shows it the same fence. In the second it must stop, or it and the other lost stores would serve beside their heir. An outdated marker does not help: a reboot erases it, and a lost store may be restored by itself.

| Option | Verdict |
|---|---|
| Believe only a store's fences | The heir may be out of reach, and the lost stores would acknowledge writes although a node has told them. |
| Drop a fence that no store knows | A recovery that runs through an executor looks so at first, and its orders may still arrive. |
| An executor drops its fences when an era begins | Lost stores that wake after a reboot begin one too. |

**What was done.** The manual says to stop every node if either command has been run since the first snapshot. The store's last words say so too, and that the snapshots must be put back again. Nothing is lost while they exist.

**Tests.** `a_restore_undoes_a_recovery_once_the_executors_are_stopped_too`, and `known_issue_an_executor_that_outlives_a_restore_keeps_its_fences`.
