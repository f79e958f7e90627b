# A restore that was interrupted late needed another cluster

**Found by** a reading of the manual.

**Cause.** Once one space was open the cluster was not empty, so the command refused to run again, and the others stayed closed. A client that began a new space during the restore had the same result. So had one lost answer, as a tester of the operator's tools showed, if the backup held a space that was being deleted: that refused the repeat of the step which had opened it.

**Fix.** After all rows are written, each space is sealed before any is opened. A run that finds a sealed space only opens the rest. One that finds its own backup begun goes on whatever other spaces there are. A deletion lets the last steps pass. A restore's rows also wait for a nearly full disk, where they used to pass its reserve.

Before the command has begun to write, the cluster is an empty one like any other. A client's write then makes `restore` refuse, and nothing is lost.

**Tests.** `a_whole_restore_can_be_run_again_wherever_it_was_interrupted`, `the_last_steps_of_a_restore_can_be_repeated_for_a_space_that_is_being_deleted`, `a_restore_waits_while_a_disk_is_nearly_full`.
