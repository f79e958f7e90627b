# `restore --space` closed a space whose documents it could not read

**Found by** a tester of the operator's tools, by reading. With a bad block in a shard's only copy, the command failed halfway at each run, and the space's readable documents stayed closed too.

**Cause.** Documents are replaced by a scan of those that are there, which came only after the space was closed.

**Fix.** A new step, `Inspect`, reads the space's rows first: also its schedules, queues and webhooks' keys, but not its indexes or the keys and outcomes that expire. It goes in bounded steps, whose place travels as a document's id, so the message is the same. If one cannot be read, nothing is restored and the space stays open. Of those keys a restore needs only its own three, so `Close` looks up all of them (`a_restore_whose_own_keys_…`).

**Left.** A block of an only copy that goes bad during the restore still leaves the space closed, and the backup then goes into a new cluster. `known_issue_a_bad_block_in_an_only_copy_leaves_a_restored_space_closed` shows that.

**Why it stays closed.** Take two spaces that differ only in a document which the backup lacks, and whose row is in the bad block. Every read gives the same in both, so a restore cannot name that document, nor delete it.
If the space opened and the disk read again, it would have a document from after its backup. Nor can it go back, since earlier steps have overwritten rows.
Only an entry that deletes a range unread could end that, and the log has none for a space's rows. RocksDB would keep the bad file even then, so that store needs a new cluster in any case.

**Cost.** All those rows are read once more. A restore is refused for a row that no copy can read, even if it would not have needed that one.

**Tests.** `an_inspection_for_a_restore_reads_each_row_…`, `an_inspection_for_a_restore_finds_an_unreadable_document_and_leaves_the_space_open` and `a_failed_restore_says_what_it_has_left_and_what_to_do`.

**Seen to fail.** `an_inspection_for_a_restore_finds_…` fails if the store skips the inspection.
