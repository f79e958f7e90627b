# Restoring a deleted space erased the live one

**Found by** a tester of the operator's tools, and shown by a tester who followed that lead.

**How it showed.** `restore --space` from a backup taken after the space's deletion emptied the name's next tenant, and exited with 0. From one taken during the deletion it restored a part of the documents.

**Cause.** The command asked only whether the backup had any row of that name.

**Fix.** It asks whether the saved header says that the space is in use, which the first write of a deletion ends. `backup` counts spaces by the same rule.

**Test.** `a_space_that_a_backup_has_as_deleted_does_not_replace_the_next_tenant`.
