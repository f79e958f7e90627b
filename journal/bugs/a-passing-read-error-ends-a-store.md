# A passing read error ended a store

**Found by** a tester of the disks. Reads of the state failed on all three stores for some seconds, and stores exited with "cannot write to the disk". One aborted.

**Cause.** Some writes need a read, and a failed write ends a store.

- RocksDB reads each file that it takes over. That was repeated for only 3 s.
- The way round a bad block, and the scrub's renewal of the manifest, each flush a tiny file. RocksDB reads that back, and after a failure refused all later writes.
- A purge of the log reads the entries that it moves.

The abort, "pthread lock: Invalid argument", was not seen again. By reasoning, an exit destroyed RocksDB's static objects while its threads still ran.

**Fix.** A write of the state waits until the disk reads again. A purge gives up, and the next one begins anew. A store that cannot write its state gives up leading, as one with a stuck lane does. It reads a file once more before it gives up its state for it. A process ends without running destructors.

**Cost.** A store whose disk never reads again no longer exits.

**Tests.** `a_write_of_rows_and_a_scrub_outlast_…`, `a_purge_that_cannot_read_the_log_…`.
