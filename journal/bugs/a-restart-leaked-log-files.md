# A restart leaked log files

**Found by** a tester of disks. After a repair and a restart, half a gigabyte of old files stayed for good.

**Cause.** raft-engine keeps the oldest purged files and deletes later ones. At a start it forgets all before that gap.

**Fix.** A start deletes the files that the note of syncs calls purged. The log then grows into new files, which is slower than using old ones.

**Test.** The end of `a_short_log_gives_its_disk_back_when_asked_and_goes_on`.
