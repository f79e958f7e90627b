# Timers that fell due together filled the memory

**Found by** a tester of events. 500 MB of delayed sends fell due while their program waited, and a node with `--memory 64MiB` grew to 1,137 MiB.

**Cause.** One wave finishes up to 512 markers of 4 MB each. The leader built all their rows before it looked at the size, and did not count outbox rows until the end.

**Fix.** It counts those too, and looks after each run. The same load peaked at 325 to 346 MiB in three runs. It costs measuring each parcel once more.

**Test.** `a_wave_of_markers_is_refused_before_all_their_timers_are_read`.
