# A cold handler was charged for its loads

Once a miss was answered within its run, reading and checking the row counted as the run's CPU time. A review by a model found it.

A handler with `cpuMs: 2` read one field of twelve documents of 900 KB, three times after each of seven restarts of a development build. It failed in 10 of the 21 runs.
The lane already timed each such load, so the host now tells the sandbox that time, and a step is charged at most its length without it. Then none of 21 failed.

Leaving all calls to the host uncharged would have needed no such word, but a loop over `getMany` would then run for much longer than its limit.

The test is `loads_that_the_host_makes_within_a_run_are_not_charged`. It has a stand-in for the host, so only the real run has covered the way from the lane to the sandbox.
