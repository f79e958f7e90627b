# A sweep deleted the point of a restore

**Found by** a tester of backups, by reading. `restore --space --at` of a point near the end of `--keep` could stop half-way, with the space closed and that point gone for good.

**Cause.** The command read the point once to check it, and again after it had closed the space. The follower knows nothing of readers.

**Fix.** The check copies the space's rows into a temporary file without a name, from which the rest is read. A lock in the place would need the right to write there, and outlast a crash.

**Cost.** A space of over 8 MiB needs its size in `TMPDIR`. If that is lacking, nothing is restored.

**What stays.** A whole restore still reads twice. It goes into an empty cluster, so it harms nothing, and a follower sweeps only while the old cluster runs.

**Test.** `a_space_is_restored_although_its_point_is_deleted_meanwhile`.
