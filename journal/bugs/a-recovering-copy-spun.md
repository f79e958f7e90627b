# A recovering copy kept its thread spinning

**Found by** the replica's simulation, in seed 1737 of the storms with two processes under one name.

**How it showed.** A node never ran out of work within one moment.

**Cause.** A split's child joins the round of work without being marked as queued. If its turn then touched it, it queued itself for the next round and was unmarked again, at every turn for as long as it had to wait.

**Fix.** A copy counts as queued for the whole of its turn. It costs nothing.

**Test.** That seed, at the commit that mended it. The simulation checks at every step that a node's work ends.
