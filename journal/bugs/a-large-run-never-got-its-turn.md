# A run that needed much memory could wait without end

**Found by** running test262 through a node. Six clients posted events that each need many megabytes, and a few had no outcome after 20 s, though alone they take under a second.

**Cause.** One run on a lane may be large at a time, and a free turn went to whichever run asked next. A new run is resumed before one that has waited, since that counts as long.

**Fix.** `growth.rs` keeps a line. A run that the executor has not resumed for 500 ms loses its place, as it would its turn.

**Test.** `a_run_that_waits_to_grow_goes_before_those_that_ask_later`.
