# A reboot just after a recovery waits

**Open.** **Found by** a tester of the disks. A survivor that was rebooted 3 s after `cluster recover` answered 503 until the command was repeated. After 8 s it did not.

**Cause.** The reboot begins a roll call, which waits for every store that the map does not have as absent. The controller notes that only some seconds after the takeover.
A lone survivor now waits in any case, since its disk may be [the one old disk](one-old-disk-from-a-recovery-rolls-all-back.md). With two survivors of four, the wait showed in two of three runs.

**Remedy.** `status` advises `cluster resume`, which ends the wait and loses nothing.

| Not built | Flaw |
|---|---|
| A roll call does without fenced stores | A fence outlives its store's return with an empty disk, and that store may have every later write. |
| The takeover notes the absence at once | In those seconds the heir is the only voter. A snapshot of it from then, and any store that has been down since, would go on without the present members. |

**Test.** `known_issue_a_survivor_that_reboots_just_after_a_recovery_…` shows the wait and its end.

The same tester flipped a bit in the format's digit in `LABEL`. The checksum leaves that out, so the store refuses to start, as for a later release, and does not write the label anew.
