# A quick run waits behind slow readers (open)

**Found by** a tester of programs and a tester of the clients, on executors that were out of memory. A run that read 3 MB waited behind another space's run of 120 MB. And a run that read 1.6 MB by quick loads waited for over 5 s behind twelve spaces' runs whose loads took 900 ms.

**Cause.** Once a thread's memory has run out, its runs read by turns, in the order of their arrival and whatever their space (`running/readers.rs`). One at a time may read over 2 MiB, and the smaller ones share 32 MiB. A run loses its turn only if it gets nowhere for a second, so slow loads that keep coming hold it to the end. The results are right.

**Why it is open.** No fix was tried. A run that passes the line needs memory that is not there, so one ahead of it would have to let go of its reads and start again. That needs a rule under which every large run still ends, and [a smaller flaw in these turns](a-large-run-and-its-value-waited-for-each-other.md) has already made one wait for ever. With enough `--memory` there is no line.

**Test.** `known_issue_a_run_with_quick_loads_does_not_wait_for_the_slow_ones_of_other_spaces` shows the second case: nearly 4 s, against under 0.5 s with enough memory. The first has no test of its own.
