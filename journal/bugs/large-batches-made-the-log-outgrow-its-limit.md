# Large batches made the log outgrow its limit

**Found by** a rerun of a tester's script on a busy host. Under writes of 1 MiB, a healthy store's log took up to 1,001 MiB, against the manual's 768.

**Cause.** raft-engine counts files, not bytes, and ends a file only after the record that fills it. A backlog was joined into records of 64 MiB, so files of 32 MiB grew to 89.

**Fix.** A record takes no further batch once it fills its file. After each purge and each new file, those that wait to be used again are freed until the log fits.

**Cost.** At most one more sync for each file. A log at its limit creates an occasional file in place of reusing one.

**Tests.** `a_backlog_makes_no_file_longer_than_its_last_batch_does` and `a_log_of_large_batches_shrinks_to_its_limit_and_opens_again`.
