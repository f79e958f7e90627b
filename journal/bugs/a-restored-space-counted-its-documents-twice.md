# A space that was put back counted its documents twice

**Found by** a tester of the fixes to restores. A space with a derived value held 40 MB under a limit of 64 MiB. After `restore --space`, while its executor was away, a write got 413, and sometimes events that had waited failed with `limit_exceeded`.

**Cause.** Each direct write is also stored as a change row, with its values, until an executor has seen it. The count of a space's size included those rows, and a restore asks for a count at once.

**Fix.** Change rows do not count. No user can delete them, and they have a limit of their own.

**Cost.** Until its executor has caught up, a space can take that much more disk than its limit: about 64 MiB, or after a restore as much as was put back.

**Test.** `documents_that_were_put_back_count_once_before_an_executor_has_seen_them`.
