# After a restore, old copies waited in silence for a damaged newer one

**Found by** the simulator, with seed 7400007 at c9ea3b9.

**How it showed.** All stores came back from snapshots. Rows of the newest copy of a shard then became unreadable, before the two older ones had caught up. Those needed its snapshot, and stayed recovering.

**Cause.** That is a third damaged copy while two have not caught up, so it is beyond the fault model. Waiting is right, since only the operator can give up the newest rows. But nothing told the operator so.

**Fix.** The older copies log that their only source is damaged, and the manual gives the way on. The simulator plays an operator who mends that one disk.

**What it cost.** Nothing.

**Test.** `old_copies_wait_for_a_damaged_newer_one_until_its_folder_is_emptied` shows the wait and the way on. It does not check the log's line.
