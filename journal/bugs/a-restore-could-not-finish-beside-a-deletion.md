# A restore could not finish beside a deletion

**Found by** a tester of backups. A whole restore was interrupted after it had opened a space that the backup had as being deleted. Each later run ended with `is being deleted`.

**Cause.** The check of that space's secrets was refused during its deletion, which waited for a target that the restore had yet to open.

**Fix.** That check writes nothing, and now goes on during a deletion.

**Tests.** `the_last_steps_of_a_restore_can_be_repeated_for_a_space_that_is_being_deleted`, and through the command `also_once_a_space_with_a_secret_is_being_deleted_…`.
