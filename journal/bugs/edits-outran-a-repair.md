# Edits outran a repair

**Found by** a tester of disks. Under small edits of large documents, an emptied store fetched one shard eight times in 80 s.

**Cause.** The brake on writers counted packed bytes, and the log that is kept for a copy counted unpacked ones.

**Fix.** Both count unpacked bytes, so such edits slow down much more during a repair that lags.

**Test.** None in the project yet. `writers_are_slowed_for_a_copy_…` covers only whole rows.
