# Waves of derived values outgrew a message

**Found by** a tester of events and a review of the code, in three ways. Each stopped a space or its shard.

| Trigger | Cause |
|---|---|
| A read of 32 values of 1 MB, one with 16 followers | A wave of at most one run was never checked for size. |
| A write to the input of 100 values that each read 1 MB of ids | A mark is small in the wave, but the store writes the node's inputs again. |
| An upgrade that adds 600,000 values | New nodes, marks and removals had no budget. |

**Fix.** Removals count with the values. Marks have a budget of 4 MiB, in which each counts with its stored inputs, and so do an index's notes of what is left to do. A wave must leave every wrong value marked, so one that lacks room says that all are stale, until later waves have brought the rest. The store refuses a wave of one run or none above 40 MiB if it has derived values to shed, and the holder halves those. A run fails for size only when it is alone in its wave.

**Cost.** A holder that takes over while marks are missing computes all values and scans all indexes again. In a development build on a crowded machine, adding or removing 600,000 values still held up another program's event once, for 5 to 9 s.

**Tests.** `wave_size.rs` among the scheduler's. Half of the random histories with indexes or triggers leave a wave 100 bytes for marks.
