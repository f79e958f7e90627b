# A restart trusted the page cache after a failed sync

**Found by** a reading of the code.

**Cause.** A start synced the log's files, and took all that it then read for durable. But Linux marks the pages of a failed sync as clean, and reports the failure once.
So the second sync succeeded, and the copy could vouch for an entry or a vote that its disk lacked, and append behind the hole.

**Fix.** Locking the folder, which comes before any read, syncs each file, drops its cached pages, and syncs the folders.

| Part | |
|---|---|
| The log | Had the bug. Its folder was not synced either, so a file that a killed process had just renamed could lose its name. |
| Files of rows | Sound, and left in the cache. One is listed only after its sync, and each attempt writes a new one. |
| RocksDB's manifest | Its test passed before the fix. It is dropped from the cache all the same. |
| The label and the map | Their bytes are synced before the rename. But the rename may not have been, and a start that finds the label as it wants it does not write it again. |
| The marker | Sound. It moves only after a sync has succeeded. |

**Not built.** Writing the last records again would overwrite confirmed ones in the same sector, on a disk that has just failed. Direct I/O for the replay needs a file system of our own
under raft-engine, whose later reads and writes would still go through the stale pages.

**What it costs.** Each start reads the log from the disk, as after a reboot. A lone store with a log of 335 MiB served 0.3 to 0.5 s after a kill, where 0.3.0 took 0.1 to 0.2 s with 461 MiB (four starts each, a test build against a release build). The kernel keeps pages that another process has mapped.

**Tests.** `disk_faults/syncs.rs`. They stand in for the C library's calls, so they model the kernel: no real device has failed in them.
