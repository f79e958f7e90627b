# A reboot just after a recovery waited

**Found by** a tester of the disks. A survivor that was rebooted 3 s after `cluster recover` answered 503 until the command was repeated. After 8 s it did not.

**Cause.** The reboot begins a roll call, which waits for every store that the map does not have as absent. The controller notes that some seconds after the takeover, but the command returned as soon as it had given its orders.

**Fix.** The survey lists the control group until the map has the lost stores as absent, and the command waits until it lists nothing. So it takes some seconds longer, and fails if the groups have not gone on after 30 s.

| Not built | Flaw |
|---|---|
| A roll call does without fenced stores | A fence outlives its store's return with an empty disk, and that store may have every later write. |
| The takeover notes the absence at once | In those seconds the heir is the only voter. A snapshot of it from then, and any store that has been down since, would go on without the present members. |

**A lone survivor must still wait.** Compare two runs. In both, its folder is cloned after the recovery.

1. It restarts, and the lost stores stay away.
2. The clone runs elsewhere. The lost stores return empty, join it, and acknowledge writes. Then the original starts, and reaches nobody.

The original has the same disk, marker and messages in both. If it serves, the second run has two histories, after [one old disk](one-old-disk-from-a-recovery-rolls-all-back.md). `status` advises `cluster resume`, which is the operator's word for the first run.

**Tests.** `two_survivors_may_reboot_the_moment_that_their_recovery_has_ended`, `known_issue_a_lone_survivor_that_reboots_…`.

**What the fix broke.** A tester of the fixes began to remove a dead store before the recovery. That removal then ended, and the command's wait failed with "has no node". A recovery now passes over removed names (`a_recovery_passes_over_a_removed_store_…`).
