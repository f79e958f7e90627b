# The log filled a small disk

**Found by** a tester of heavy use. On disks of 512 MiB, 475 writes of one document ended all writes for good.

**Cause.** No file was purged below 512 MiB, and purged ones kept their disk, to be used again.

**Fix.** A nearly full store moves its few live entries forward, and deletes and empties the purged files. Emptying is needed since raft-engine holds them open. Writes are still refused for a moment each time the log has filled such a disk.

**Test.** `a_short_log_gives_its_disk_back_when_asked_and_goes_on`.
