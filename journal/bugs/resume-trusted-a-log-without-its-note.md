# `cluster resume` trusted a log without its note

**Found by** a tester of the operator's tools. A survivor's log had lost its end and its note `SYNCED`, and its machine had rebooted. `cluster resume` fenced the other store, and all spaces gave values from before a confirmed write.

**Cause.** Without the note, a start cannot tell that the end is missing. Only an only copy refused to start for that. Any other counted as sound, and `resume` let it do without the voter that had the write.

**Fix.** Before it writes a new note, such a start empties `IDENTITY`. The folder then counts as a copy until the store has caught up, unless its marker proves it, and `resume` refuses it.

**Cost.** A store that has lost only the note needs `cluster recover` in that case.

**Test.** `resuming_is_refused_if_a_survivors_log_has_lost_its_note`.
