# A space waited in vain for each of its waves

**Found by** the simulator, in one of 10,000 new seeds (271009625 at a5801e61).

**How it showed.** Two minutes after all faults had healed, one space still had 1,250 events waiting. It looked like a hang, but the space ran eleven events a second, on links of 1 ms and a disk of 5.
Every wave took 130 ms from its arrival to its verdict, which is the 100 ms of [a wait for the disk](../waiting-for-the-disk.md) on a clock that drifts by 30%.

**Cause.** A call waits beside its lane until all its first reads succeed from memory in one try, or for 100 ms. That seed had a cache of 1 KiB for headers, so each wave had to read its space's header, which is several rows.
The simulator lets each such read miss at random, half of the time in that seed, so most waits ran out. A space has one wave under way, so it got ten waves a second, and the seed's waves held about one run each.
A real disk is kinder, since a miss brings its block in. But rows that leave a crowded page cache between two tries would do the same, and so would a row whose read fails. Neither was run.

**Wrong guess.** That the waves' sends looked for a counter which the rule never caches. The slow waves had no sends.

**Fix.** A line of calls whose wait has run out does not wait again for a second, and its lane reads the disk itself. So vain waits take a tenth of its time at most.
Switching the waits off for the whole lane was weighed and not built: on a disk that is really slow, one late read would then make the lane block for all its spaces.

**Tests.** `a_space_whose_rows_never_stay_in_memory_…`, and the seed.
