# Finished backups kept their snapshots

**Found by** a tester of the operator's tools. With one backup a second under writes, each node grew by 13 MiB for each, to 460 MiB with `--memory 128MiB`.

**Cause.** A snapshot that had been read ended only after two minutes unread, and each keeps a write buffer.

**Fix.** A shard's snapshot whose last page has been served goes when the store takes the next one for a backup. It does not go at once, since the answer may have been lost, and the whole backup would then start again.

**Cost.** If that answer is lost just as another backup begins, the first starts again. A backup that is killed halfway still keeps its snapshots for two minutes.

**Test.** `a_snapshot_that_has_been_read_to_its_end_repeats_its_last_page_only_until_the_next_backup`.
