# A quick run waited behind slow readers

**Found by** a tester of programs and a tester of the clients, on executors that were out of memory. A run that read 3 MB waited behind another space's run of 120 MB. And a run that read 1.6 MB by quick loads waited for over 5 s behind twelve spaces' runs whose loads took 900 ms.

**Cause.** Once a thread's memory has run out, its runs read by turns. They went in the order of their arrival and whatever their space (`running/readers.rs`). One at a time may read over 2 MiB, and the smaller ones share 32 MiB. A run loses its turn only if it gets nowhere for a second, so slow loads that keep coming hold it to the end. The results are right.

**Fix.** Runs begin in lines for quick ones, and move to the back of the old lines once their loads have taken 500 ms in all, or they have read 16 MiB. So a quick run waits only for runs that keep their turn for about half a second, or for a second if their load stalls. Nobody is displaced, and a run only moves on, so every large run still ends.

**Cost.** The quick lines have memory of their own: 16 MiB for one run, and an nth of 8 MiB for the nth small one, and as much for derived values. A run that moves may have to start again once more.

**Tests.** `a_run_with_quick_loads_does_not_wait_for_the_slow_ones_of_other_spaces` and `a_run_of_a_few_mebibytes_does_not_wait_for_a_far_larger_one`.
