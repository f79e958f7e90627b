# A restored space could not be restored again

**Found by** a tester of the operator's tools. After a restore had left a program alone, the next backup failed with "a stored source is malformed".

**Cause.** The command fetched the code that the backup's record of a release named, and that record was the older backup's.

**Fix.** It fetches the code that the programs' rows name and the space lacks.

**Test.** `a_space_can_be_restored_from_a_backup_with_a_program_that_an_earlier_restore_has_left_alone`.
