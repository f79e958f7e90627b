# Rations made a restore fail

**Found by** a tester of [the rations](../every-byte-takes-room.md), which had brought it. No release has it.

**How it showed.** A backup of 90 MiB did not go onto three empty disks of 300 MiB. After 30 s the command gave up, with 217 MiB in each log and 26 in each state.

**Cause.** A batch has up to 8 MiB of steps, and failed at the first that its ration did not cover. The command sent all of it again. The steps that had passed spent the next ration too, and their log made later rations smaller.

**Fix.** The gateway repeats just the refused step, for up to 5 s.
With that alone, 195 MiB went onto those disks in 93 s once, and in another run not at all. By my reckoning a ration was then under a step's 1 MiB, and pauses of 700 ms missed most lots. So a whole restore's steps now have 256 KiB, and are repeated every 100 ms. Two runs then took 54 and 58 s. No test in the repository holds those two figures.

**What stays.** 0.6.0 took 18 s for that. Until a store is nearly full, entries that it no longer needs stay in its log and shrink its rations. Flushing sooner was not tried, since it would also shorten the log that is kept for a member that lags.

**Test.** `a_restores_step_that_finds_no_room_…`. On real processes that backup was restored within 6 s, and a continuous one too.
