# Ids made a small commit too large

**Found by** testers of rights and of the record. Under confined programs' triggers, a commit with 3.4 MiB of values got 413.

**Cause.** The limit of 4 MiB was applied to whole payloads, with their ids and field names.

**Fix.** Only the old and new values count.

**Tests.** `ids_do_not_make_a_commit_too_large_…`.
