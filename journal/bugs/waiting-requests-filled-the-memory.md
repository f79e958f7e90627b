# Waiting requests filled the memory

**Found by** a tester of what leaves a space.

**How it showed.** Twelve spaces with 400,000 limited requests each took 1,389 MiB, where the manual allows 792, and 1,290 again after a restart.

**Cause.** A leader kept every due request in memory, at 260 bytes each.

**Fix.** [Windows on the disk](../a-requests-state.md#windows).

**Tests.** `windows_keep_their_size_…`, `a_backlog_on_the_disk_holds_up_no_retry_and_no_other_queue`, `the_requests_of_very_many_limits_…`.
