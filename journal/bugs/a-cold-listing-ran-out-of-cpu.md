# A cold listing ran out of CPU time

**Found by** a tester of the core. A listing of 90,000 documents takes 150 ms when warm. While 300 other spaces waited for slow loads, it failed its event with `limit_exceeded`, and a derived value stored that error. 0.2.0 passed.

**Cause.** A blocked run puts its question again after each wait, and was charged for each try. A listing copies what is known so far, and on a busy lane its pages shrink to 64 KiB, so it paid for 600 copies. `getMany`, listings of derived values and indexes are repeated in the same way.

**Fix.** The runner does not charge a call that blocks again. Only the first and the one that answers count. That covers every kind of read. At first no call that blocks was charged, which let [a run escape its limit](a-run-escaped-its-cpu-limit.md).

**Cost.** The copies still take the thread's time, which counts when spaces take turns.

**Test.** `calls_to_the_host_that_block_again_are_not_charged`.
