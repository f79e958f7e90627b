# A left behind folder passes for current

**Open,** and without a test. **Found by** a tester of the operator's tools, on real processes of 0.4.0, with a control that passed.

After `cluster resume`, a folder that a move left behind on a running machine can serve with the fenced store, and lose writes. Delete a store's marker when you move it.

**Cause,** from reading. The fenced store never synced the newer start's ticket, so it and the old folder make a quorum.

**Untried.** Let the marker of a store that stopped cleanly expire.
