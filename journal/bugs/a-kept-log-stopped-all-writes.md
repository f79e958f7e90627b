# A kept log stopped all writes

**Found by** a tester of disks. With one store down and 24 MB of documents, logs took 1,100 of 1,300 MiB, and every write was refused.

**Cause.** Eight flushes were kept for a silent member, whatever the disk. Cuts follow flushes, which come every five minutes once writes are refused.

**Fix.** A nearly full store keeps nothing for mere lag, so that member may need a snapshot. It also flushes, after waits that double from 250 ms to 30 s. The log of a transfer under way is still kept.

**Test.** `a_log_is_kept_for_a_dead_member_unless_the_disk_is_nearly_full`.
