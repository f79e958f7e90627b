# A damaged manifest passed for a torn one

**Found by** a tester of durability. One flipped bit in the length of a record made an only copy's start delete 3 to 7 of its 7 files of rows.

**Cause.** RocksDB takes a record that runs past the manifest's end for a torn write, and deletes the files that the rest does not name.

**Fix.** After each write-back, `state/SEQUENCE` notes RocksDB's sequence number. A start first opens the state read-only, and calls it corrupt if it is behind the note. A lost record of a compaction shows as missing files. An only copy also refuses a state that is older than its log's start, which covers a folder that has no note yet. Release 0.4.0 ignores the note, and leaves it too low, which is still true.

It costs two small syncs for each write-back, and a second opening at each start.

**Test.** `no_wrong_length_in_the_manifest_passes_for_its_end`.
