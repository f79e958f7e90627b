# A comparison of texts held an executor's thread

**Found by** a tester of programs. Sorting eight texts with a long common start of decomposed accents took 9 s, and other spaces waited 2 s at a time.

**Cause.** ICU4X skips a common start, and steps back through it while the cut might split something. That took time as the square of the steps. A call cannot be interrupted, and a slice was charged at most 100 ms, or 4 ms if it was a run's first.

**Fix.** Two long texts each get a different ignorable character in front, so nothing is skipped. Every slice is charged by the thread's CPU clock. The cap was for a virtual machine that is stopped while that clock runs on, and now holds for one slice of a run.

**Cost.** Long texts are always collated from their start. A thread reads its CPU clock up to once a millisecond more.

**Tests.** `long_texts_that_start_alike_are_compared_within_a_runs_time` and `a_long_call_to_the_host_is_charged_in_full`.
