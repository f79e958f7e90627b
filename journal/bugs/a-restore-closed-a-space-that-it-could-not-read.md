# `restore --space` closed a space whose documents it could not read

**Found by** a tester of the operator's tools, by reading. With a bad block in a shard's only copy, the command failed halfway at each run, and the space's readable documents stayed closed too.

**Cause.** Documents are replaced by a scan of those that are there, which came only after the space was closed.

**Fix.** A new step, `Inspect`, reads the programs, secrets and documents first. If one cannot be read, nothing is restored and the space stays open.

**Left.** A block that goes bad during the restore, or one that holds only the space's other rows, such as its schedules or webhooks' keys, still leaves the space closed. The backup then goes into a new cluster. To open the space would show half of a restore, and reading more rows first would only narrow the case. `known_issue_a_bad_block_in_an_only_copy_leaves_a_restored_space_closed` shows both.

**Cost.** The documents are read twice.

**Tests.** `an_inspection_for_a_restore_finds_an_unreadable_document_and_leaves_the_space_open` and `a_failed_restore_says_what_it_has_left_and_what_to_do`.

**Seen to fail.** `an_inspection_for_a_restore_finds_…` fails if the store skips the inspection.
