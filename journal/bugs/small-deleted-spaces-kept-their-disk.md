# Small deleted spaces kept their disk

**Found by** a tester of disks. Deleting 60 spaces of 1.5 MB freed nothing.

**Cause.** Spaces of up to 2 MiB were left out of the sum that decides on a compaction, and each flush was summed alone.

**Fix.** Every space that has lost half its bytes and has under 1 MiB left counts, across flushes. Neighbours are compacted together.

**Test.** `small_spaces_that_are_emptied_one_by_one_free_their_disk_together`.
