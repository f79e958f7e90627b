# A store that missed a restore counted as having missed three changes of members

**Found by** a tester of the operator's tools.

**How it showed.** One store was down during `restore`. A second died, and the third was restarted. The two that then ran had sound disks and markers, and waited for the dead one.

**Cause.** [The restore's era](a-space-that-the-backup-lacked-began-at-1.md) raised the generation to 65,536, and a copy that has restarted counts missed changes by the gap in generations.

**Fix.** That leap adds the era's start to the generation, so the count goes on. The copy leaves the leap out of the gap if the newer state's term is still of the first era. Every other era begins with a leap of the term, and its gap still counts whole.

**What it cost.** Nothing.

**Test.** `a_copy_that_missed_the_restore_of_a_backup_restarts_beside_a_dead_voter`.
