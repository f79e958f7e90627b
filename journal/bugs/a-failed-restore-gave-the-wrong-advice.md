# A failed restore gave the wrong advice

**Found by** a reading of the code.

**Cause.** Any failure after the first step said that the restore was unfinished and should be run again. That is harmful after a lost answer to the last step of `restore --space`, since clients may be writing again, and after the space has been deleted. It is useless if a client has written to a new cluster just before a whole restore closed that space.

**Fix.** Each phase says what it has left and what to do. The store refuses a run that has lost its space with `not_found`, which the command tells from other failures. `status --space` no longer calls a closed space idle.

Such an early write is never lost or mixed in: a space is closed only if it has no header, and rows go only into a closed one.

**Tests.** `a_failed_restore_says_what_it_has_left_and_what_to_do`, `a_write_that_comes_before_a_whole_restore_has_closed_its_space_is_kept_and_gets_none_of_the_backup`.
