# A write followed a failed shrinking of the log

**Found by** a tester of the operator's tools, on real processes. One failed sync on a nearly full disk left a log that no start would open. With `ACCEPT_LOSS`, an only copy lost 688 of 949 confirmed deletions.

**Cause.** A write checked for an earlier failure, and only then waited for the lock that the shrinking held. That had closed the newest file and failed at the next. The write then lengthened the closed file, which a start refuses.

**Fix.** Both take the lock first, and keep it until a failure is noted. The scrub's rewrite already did.

**Test.** `no_write_follows_a_new_file_that_failed_while_the_log_shrank`.
