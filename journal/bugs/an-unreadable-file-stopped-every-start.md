# An unreadable file stopped every start

**Found by** a tester of disks, with `EIO` on a file of rows or on `map`, beside two sound stores.

**Cause.** A start took every failed read outside the log for a fault of the setup.

**Fix.** A start judges errors as reads and the scrub do, after repeating them for 3 s. That alone would let a longer outage of shared storage cost every store its state. So a store that cannot read its map gives nothing up, and one whose rows nobody else has moves its state back once that reads whole. Without a map, the state's records tell whether it has an only copy.

A log that is unreadable for over 3 s at a start, while the map can be read, is set aside, and [may come back](a-start-gave-up-a-sound-log.md).

**Test.** `a_file_that_the_disk_cannot_read_is_corrupt`, `a_state_that_a_start_cannot_read_is_set_aside_and_comes_back_if_nobody_else_has_its_rows`.
