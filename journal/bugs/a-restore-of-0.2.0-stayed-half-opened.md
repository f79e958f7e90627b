# A whole restore that 0.2.0 left half opened cannot be finished

**Found by** a tester of the operator's tools, by reading. It was confirmed with 1,100 spaces and a command that was killed after it had opened 1,000. After the upgrade, another run was refused, the other 100 could not be deleted, and no backup could be taken.

**Cause.** 0.2.0 had no seal, and could not finish such a restore either: it said to restore into another empty cluster. Its headers are those of a restore that has only begun, in one of whose spaces a client has written first. There the rows are missing, so nothing may be opened.

**Not fixed in code.** No data is lost. The backup restores whole into another cluster, and the opened spaces serve, so `tidewell export` gets what was written to them since. Both were tried. The changelog has the step.

**What a fix would take.** Rows in any closed space prove that all spaces were begun, and so that the open ones were opened by the restore. No step of a restore can ask for that today.

**Test.** `known_issue_a_whole_restore_that_an_earlier_release_left_half_opened_cannot_be_finished`.
