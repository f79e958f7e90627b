# A restart lost a deletion's compaction

**Found by** a reading of [the fix that delays it](a-deleted-space-kept-its-disk.md).

**How it showed.** A store that stopped after it had written a deletion out, and before the compaction had ended, kept the rows for as long as it was quiet.

**Cause.** What was to be compacted was known only in memory.

**Tried, and undone.** A start cut the documents' key space into pieces, and compacted those that were large on disk and nearly empty when read. A tester of that fix gave a single store a bad block too. Each start's compaction then met the block, and the store stopped within a second, too soon for an export. That is worse than a disk that is freed late.

**Still open.** A start would have to know that the last one's compaction had failed, and RocksDB reports that only at the next write. A mark on the disk would do; it was not built.

**Test.** `known_issue_a_restart_between_a_deletion_and_its_compaction_frees_no_disk`.
