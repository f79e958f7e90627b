# Fault tests had been narrowed

**Found by** a reading of the history.

| What had changed | Now |
|---|---|
| Each test of crashes and disks ran in one layout, and half of them skipped the default | Each runs in both |
| Two tests of programs' requests across a split were dropped, when a split came to end the leadership | They are back in `store/tests/shard/splits.rs`, with a third for the part that leaves |
| A split no longer serves its lower part meanwhile | Left so: the behaviour changed, and the test demands both parts within the same 200 ms |
| Admission's bursts after a flood were made milder | [Put back, and mended](refusals-outlasted-a-flood.md) |

The first two showed no fault of the system. They cost time in the suite.
