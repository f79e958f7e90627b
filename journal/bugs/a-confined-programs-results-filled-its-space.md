# A confined program's results filled its space

**Found by** the developer who [bounded confined programs' failures](a-confined-programs-failures-filled-its-space.md). A customer's trigger returned 4 KB at each of the owner's writes, and the owner got 413 until those outcomes expired.

**Cause.** A run whose outcome had up to 4 KiB and that wrote nothing was taken to need no room.

**Fix,** from version 5. Beyond confined programs' share, a result or rejection of over 128 bytes counts as adding to the space, so the run fails. Its failure takes none of the owner's room, gets the program cut off in the end, and can be dismissed or retried.

Counting outcomes against the program had failed, since nobody can delete them. Dropping the result would have given a wrong answer to whoever looks it up.

**Cost.** In a space over three quarters full, such a run fails although it writes nothing. Each change or send of the owner's can still leave one small outcome, as under any trigger.

**Tests.** `the_results_of_a_confined_trigger_leave_the_owner_its_room` and `beyond_its_share_a_confined_run_fails_for_its_result_…`.
