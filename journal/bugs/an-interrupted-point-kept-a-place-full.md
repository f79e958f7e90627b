# An interrupted point kept a place full

**Found by** a tester of the operator's tools. `backup --follow` was stopped at two thirds of a first point of 100 MB, in a place of 150 MB. Run again, it never took a point.

**Cause.** A sweep deletes only layers that were begun before the oldest kept point. These bore the number of the next point, which never came. An interrupted merge was kept likewise, since the last point names it.

**Fix.** After a point has failed, the command deletes such layers. Their writer may only be paused, and must not report a point whose files are gone. So the one leaves an empty note and then looks for a new point, and the other writes its point and then looks for a new note.

**What the fix broke.** A tester of the fixes woke a stale command beside a healthy one. Its note ended the healthy one, and then it ended too. A command that has been overtaken now leaves no note, and one that finds a note only starts again from the last point.

**Rejected.** Deleting files that have not changed for a while: no time is long enough for a pause.

**Cost.** One more listing for each point. A paused command of 0.4.0 reads no notes, and notices only at its next check of the files.

**Test.** `an_interrupted_commands_layer_goes_…`.
