# On a quiet store, a deleted space kept its disk

**Found by** a tester of the fix that keeps copies off full disks.

**How it showed.** Two of three stores compacted a deleted space and freed nothing. A nearly full one went on refusing writes.

**Cause.** The one compaction began right after the flush, while the lanes still held a snapshot from before it, so RocksDB kept the rows. The lanes got a new snapshot only after a write.

**Fix.** A flush gives the lanes a new snapshot too. The compaction waits until all earlier snapshots have gone.

**What it cost.** A long read, such as an export, delays the compaction, which would have freed nothing before its end.

**Tests.** `an_emptied_space_frees_its_disk_once_the_last_older_snapshot_has_gone` and `a_flush_calls_for_new_snapshots_even_if_nothing_is_written`.
