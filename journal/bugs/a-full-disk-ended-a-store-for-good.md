# A full disk ended a store for good

**Found by** a review of the manual. If something else filled the disk, even for a moment, the store exited at a failed write, and stayed down unless a supervisor or the operator started it.

**Cause.** A process [cannot go on after a failed write](repairs-ignored-the-disk-reserve.md), and nothing started another.

**Fix.** A node that ends for lack of room, at a start too, replaces itself with a new process, which first waits 5 s.

**Left.** A compaction can still take the last room on such a disk, which cost a restart until [the log waited for that](a-store-with-a-full-disk-never-started.md).

**Test.** `a_store_whose_log_has_found_no_room_comes_back_by_itself`.
