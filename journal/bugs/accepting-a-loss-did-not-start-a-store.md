# Accepting a loss did not start a store

**Found by** a tester of disks. With an older log file cut short, `ACCEPT_LOSS` changed nothing.

**Cause.** It only removed the note, and a replay tolerates damage in the newest file alone.

**Fix.** That start moves damaged files aside, and then the oldest, until the rest replays. A missing log is begun anew.

**Test.** `an_only_copy_starts_with_an_incomplete_log_just_when_the_loss_is_accepted`.
