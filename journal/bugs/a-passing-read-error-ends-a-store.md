# A passing read error ends a store

**Open.** **Found by** a tester of the disks, as a lead, and then by an earlier tester's script on the release build. Reads of the state failed on all three stores for some seconds. In three runs of four, one store exited with "cannot write to the disk", which named a failed read of a state file.

It was not traced. The tester's lead is that the scrub's renewal of the manifest fails, and a failed write ends the store.
