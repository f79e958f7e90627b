# A full place was never swept

**Found by** a tester of backups. With the bucket's quota used up, a shorter `--keep` deleted nothing. In a folder, the half-written files of killed commands stayed for good.

**Cause.** The upkeep began only after a point had been written, and the library's listing hides half-written files.

**Fix.** It begins after each cut, before anything is written. A spent layer's folder is removed whole.

**Tests.** `old_points_and_half_written_files_go_although_no_point_can_be_written`.
