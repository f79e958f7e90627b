# Ticks pile up across a pause

**Open,** and without a test. **Found by** a tester of the core, on real processes of 0.4.0, with a control that passed.

Each pause and resume of a program can add a tick behind one that is pending.

**Cause,** from reading. A pause deletes the row that names the pending tick.

**Untried.** Keep that name while the event is pending.
