# `--keep` freed nothing in a locked bucket

**Found by** a tester of buckets and providers. In moto's bucket with Object Lock, 83 points with `--keep 2s` left 257 versions, of which 55 were visible.

**Cause.** A bucket with versions answers a deletion with a marker.

**Fix.** Once an answer has named a version, each sweep lists the versions and erases those of the files that it has deleted, the marker last. A locked one is tried again by the next sweep, which gives up after 100 in a row. The same run left 55 versions: the 54 visible, and one under a legal hold, which went once that was lifted. AWS itself was not tried.

**Test.** `keep_erases_the_versions_of_old_files_once_their_locks_have_ended`.
