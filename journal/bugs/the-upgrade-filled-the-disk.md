# The upgrade filled the disk

Found by a tester of the operator's tools. Three stores on disks of 1.5 GiB, two thirds full, filled them within 3 s of their first start after 0.2.0. Two exited, and did so again at each restart.

**Cause.** The wipe of [plain secrets](plain-secrets-stayed-in-old-files.md) compacted the whole state and then copied the log four times, with no look at the free room. A failed write of the log stops a store. The scrub's rewrite of a damaged log had the same flaw.

**Fix.** The wipe goes in steps, each of which begins only if the room beyond the reserve covers the most that it can add. That goes for the flushes that it asks for too. The log goes first, since that frees its cut entries. While it waits, it logs what it needs. The scrub puts off a long log that does not fit.

**Cost.** A store that lacks the room keeps its old files, and any plain secrets in them, until it has the room. The room is measured and not held, so writes during a step still rely on the reserve, as during any compaction. Compacting range by range was not built: the first level's files span all keys, so the first step needs as much.

**Test.** `replica/tests/disk_room.rs`.
