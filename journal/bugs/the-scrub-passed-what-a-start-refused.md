# The scrub passed what a start refused

**Found by** a tester of disks. A bit flipped in an old log file's last record, or in `LABEL`, on two stores in turn. Three scrubs found nothing, both stores then started empty, and a confirmed write was lost.

**Cause.** The scrub had checks of its own. They left out the cut entries of each file's last record, missing and short files, the label, the note of syncs, the groups' records and the list of periods.

**Fix.** The scrub runs raft-engine's own replay on each file, and the function with which a start checks the state. It also reads each log file whole, since a start reads ahead, and compares its length with what was synced. The label and the note are written anew from memory. A start writes a damaged label anew from the map, and deletes purged log files before its replay, so their damage costs nothing.

A damaged label cannot tell whose folder it is, so a folder of another node of the same cluster would then be accepted.

**Test.** `the_scrub_finds_and_mends_what_would_fail_a_start`, `stores_whose_labels_are_damaged_while_they_are_down_keep_their_data`.
