# A busy space lost its changes long before `--keep`

**Found by** a tester of change feeds. With `--keep 7d`, a consumer got a reset in place of 300 commits, while all logs took 1.5% of the disk.

**Cause.** Each shard had an equal part of the quarter that logs may take, which is 1% of a disk.

**Fix.** From version 7, each store reads the heads of all its copies' logs twice a second. Only if they pass the quarter together does it tell the leaders of the largest to what they must be cut. A leader cannot tell by itself, since a follower may hold many leaders' busy shards. A segment grows with its log, so a cut still drops about an eighth.

**Tests.** `one_busy_log_may_take_a_quarter_of_the_disk_…` and `the_largest_logs_are_cut_first`.
