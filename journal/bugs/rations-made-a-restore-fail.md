# Rations made a restore fail

**Found by** a tester of [the rations](../every-byte-takes-room.md), which had brought it. No release has it.

**How it showed.** A backup of 90 MiB did not go onto three empty disks of 300 MiB. After 30 s the command gave up, with 217 MiB in each log and 26 in each state.

**Cause.** A batch has up to 8 MiB of steps, and failed at the first that its ration did not cover. The command sent all of it again. The steps that had passed spent the next ration too, and their log made later rations smaller.

**Fix.** The gateway repeats just the refused step, for up to 5 s.

**Test.** `a_restores_step_that_finds_no_room_…`. On real processes that backup was restored within 6 s, and a continuous one too.
