# Rows claimed room on the log's volume

**Found by** reading, after a tester of [the rations](../every-byte-takes-room.md) had suspected it.

**How it showed.** It has not, on a real process. With `log` on a volume of 750 or 1,000 MiB and 256 MiB of memory, a store took 2,400 documents of 900 KB, before the fix as after. I first wrote that it had refused them, without having run that. Larger buffers or compactions would make it count as nearly full.

**Cause.** The reserve measured the volume with the least free, and took from it what write buffers and compactions claim. Those write only to the state's volume. Buffers, compactions and snapshots were fitted to the wrong volume too.

**Fix.** All that concerns rows goes by the state's volume. Each volume keeps its own reserve, and the one with the least left over decides what leaders may write.

**Test.** `rows_claim_no_room_on_a_volume_that_holds_only_the_log`.
