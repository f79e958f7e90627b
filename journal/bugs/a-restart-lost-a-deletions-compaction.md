# A restart lost a deletion's compaction

**Found by** a reading of [the fix that delays it](a-deleted-space-kept-its-disk.md).

**How it showed.** A store that stopped after it had written a deletion out, and before the compaction had ended, kept the rows for as long as it was quiet.

**Cause.** What was to be compacted was known only in memory.

**Fix.** A start cuts the documents' key space into pieces of at most a 32nd of the store, or one space, and compacts those that are large on disk and nearly empty when read. It does so only if the result fits on the disk.

**What failed.** This was undone once: a single store with a bad block stopped within a second of each start, as that compaction met the block. It came back when [such a compaction no longer stopped a store](a-compaction-cost-every-state.md).

**What it cost.** Each start reads up to 1 MiB of each piece in the background, which is some tens of MiB.

A start also takes the overwritten versions of a document for deleted rows, and compacts them under the same limits. A tester saw that with nothing deleted. It freed 5 MiB and did not recur at the next start, and stores of 110 MiB of live rows compacted nothing.

**What is left.** Deleted rows that share their piece with live ones wait for an ordinary compaction. The check for room has no test.

**Test.** `a_restart_between_a_deletion_and_its_compaction_still_frees_the_disk`. It fails if a start looks for no deleted rows.
