# A purge takes the log past its limit

**Found by** a tester of storage, who saw 907 MiB. It is still open.

**How it shows.** On a busy host, 24 clients wrote 3,000 documents of 1 MiB to three stores. Their logs peaked at 889, 964 and 1,035 MiB, against the manual's 768. Up to four of their files held copied entries.

**Cause.** raft-engine frees its oldest files by copying the entries that are still in use, up to 32 of each group, into files of another kind. It does not count those towards the size at which it purges.
Entries of 1 MiB make that hundreds of megabytes. What is [kept for a copy that lags](../../crates/replica/src/group/retention.rs) adds to it. Only files that wait to be used again can be freed.

**The copying is needed.** Without the copying, an idle group's few entries would keep every later file. raft-engine's bound of 32 entries is a constant, and goes by no size.

**The copies are the smaller part.** In one later run, 24 clients wrote 4,080 documents of 1 MB to three stores in 18 s, on a busy host. The logs peaked at 1,473, 1,335 and 1,042 MiB, of which 117, 175 and 97 were copied entries.
By design, a log holds two flushes of up to 256 MiB, all that arrives during the next, and more for a copy that lags. How much of the rest only waited for a purge was not measured.
Copying one file at a time, and freeing it at once, was weighed. It would not pass the test either, since the writer adds as much meanwhile. Only holding writes back would bound the log, and that would slow every import to save some disk for seconds.

**An attempt failed.** From 384 MiB on, each cut was followed by a purge that copies no large entry. Under 3,000 documents of 1 MB the logs peaked at 949, 1,031 and 1,108 MiB, against 901, 964 and 980 without it, in one run each on a busy host.
So the rest does not wait for a purge. It is in use, or lies behind entries that are. The log [can no longer fill a disk](../every-byte-takes-room.md), since there writes are held back.

**Test.** `known_issue_large_entries_that_a_purge_copies_take_the_log_past_its_limit`.
