# A failed sync destroyed the state

**Found by** a tester of disks. One sync of the manifest reported an error, although its bytes were written. An only copy then refused to start, and three stores set their logs aside too.

**Cause.** After a failed commit RocksDB deletes its link to the new file, whether or not the record stayed. And a state that failed to open cost the whole folder.

**Fix.** A start links `incoming` back under the missing name. RocksDB checks the file's unique id, so no other passes for it. A write that is repeated after such a failure keeps that file. A state that does not open, or is missing, is set aside alone, and the log stays.

An idle store did not hear of a failed write-back until its next write. It looks five times a second.

**Test.** `a_state_opens_after_a_sync_of_its_list_of_files_that_reported_an_error_and_took_effect`, `a_corrupt_state_is_kept_aside_and_the_node_starts_with_its_log`.
