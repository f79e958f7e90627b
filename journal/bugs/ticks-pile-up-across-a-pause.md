# Ticks piled up across a pause

**Found by** a tester of the core, on real processes of 0.4.0. Each pause and resume of a program could add a tick behind one that was pending.

**Cause.** A pause deleted the row that names the pending tick.

**Fix.** A paused schedule keeps its key, which then holds that event's seq and names no tick. 0.4.0 takes such a key for none.

**Test.** `a_tick_waits_for_the_one_from_before_a_pause`.
