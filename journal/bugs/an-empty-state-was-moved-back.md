# An empty state was moved back

**Found by** a tester of the disks. Reads of the state failed on all three stores for 30 s, under a supervisor. Afterwards every read got 503 for good, where 0.4.0 recovered.

**Cause.** Each restart set its new, empty state aside too. The recheck moved back whichever sound one the folder listed first, and that cleared the mark of the one with the rows. The manual's remedy also named an empty one.

**Fix.** Only the oldest marked state is moved back. Trying them all in turn could have displaced it again.

**Cost.** If that one is really damaged, a later, partial one is left to the operator.

The same tester saw the scrub log a file's unused end as corruption. That part of raft-engine's log is now off; the store reports real damage itself. This has no test.

**Test.** `only_the_oldest_of_several_states_is_moved_back`.
