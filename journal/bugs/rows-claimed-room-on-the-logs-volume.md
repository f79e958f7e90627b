# Rows claimed room on the log's volume

**Found by** a tester of [the rations](../every-byte-takes-room.md).

**How it showed.** With `log` on a volume of 1,000 MiB and the state on a large disk, the store counted as nearly full and refused documents.

**Cause.** The reserve measured the volume with the least free, and took from it what write buffers and compactions claim. Those write only to the state's volume. Buffers, compactions and snapshots were fitted to the wrong volume too.

**Fix.** All that concerns rows goes by the state's volume. Each volume keeps its own reserve, and the one with the least left over decides what leaders may write.

**Test.** `rows_claim_no_room_on_a_volume_that_holds_only_the_log`. On a real process, the same store then took 2,400 documents of 900 KB, and was never nearly full.
