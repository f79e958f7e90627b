# A lack of memory cost sound data

**Found by** reading raft-engine's replay, and shown on real processes whose `pread` was made to fail with `ENOMEM`.

| Failed reads | Result |
|---|---|
| One, in the log, while a lone store started | The log was cut off there. 166 of 200 acknowledged documents were gone, and nothing was logged. 0.3.0 did the same. |
| Those of rows, for three seconds on three stores | All copies of the shard were marked as damaged. None could be repaired from another, so the stores stayed unready. |
| Those of the log, likewise, during a scrub | All 21 copies were marked, and one on each store stayed so. |

**Cause.** The list of errors that are not the disk's decided only whether a *file* of rows is bad. Every failed read still marked its *copy*. And raft-engine takes any error in the newest file for a torn write.

**Fix.** Such a read is repeated where it is made, in the engine's views and in a file system under raft-engine. Nothing above them sees the error.

| Option | Verdict, by reasoning |
|---|---|
| A flag in `ReadError` | Every reader would need a second path, and raft-engine cuts the log before it returns anything. |
| Stop the store | A shortage that is common to all would stop them all. |
| Wait | Chosen. The cluster already bears with a disk that stalls. |

**Limit.** This left [a disk's own errors](a-failed-read-cut-the-log.md), which still cut the log.

**Tests.** The four with `memory` in their names in `disk_faults/reads.rs` fail without the fix.
