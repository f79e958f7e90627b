# A backup gave up after five failures of stores

**Found by** a reading of the manual.

**Cause.** A snapshot ends with its store's process, and the command began again only four times. A rolling restart could use those up.

**Fix.** It gives up only once it has also tried for an hour. It does not try for ever, since a place that is too slow loses its snapshots each time. A fleet in which some store fails during nearly every backup would need snapshots on every copy, which were not built.

**Test.** `a_backup_starts_again_however_many_stores_fail`.
