# Benchmarks that did not finish

**Found by** the runs for the manual's figures, at commit `e879199`. The last three stalled at the end of a stage, and `cold` did not finish its check in the 42 s that it was given.

**Cause.** Very likely a full disk, though the logs that would prove it were not kept. All rounds shared one data folder, and just before, another cluster's store had ended by itself.
With `e879199` built again and its disk filled during a stage, all three stores exited and the benchmark hung at that stage's end, in 3 of 3 runs. It repeats each post for 120 s before it reports, and the stalled runs had been ended before that.
With the disk left alone, it finished.

**Fix.** The commit `812edd9`, which came just after those runs, keeps a reserve of disk. Stores now stay up and refuse new data, and the benchmark ends by naming the full disk.

**Run again.** These ended on an optimized build of `b3e7ab6` with three nodes of both roles, beside other work, and every answer was right.

| Run | Took, with loading and checking |
|---|---|
| `counter --zipf --client shared --rate 40000,65000,80000` | 64 s |
| `tidewell --doc-scale 0.05 --rate 20000,25000,30000,35000` | 108 s |
| `hot --doc-bytes 50000 --read-all` | 7 s, with a longest wait of 50 ms |
| `cold --doc-scale 0.05 --others 10` | 25 s, of which the burst took 3.8 |

**Test.** `a_nearly_full_leader_or_follower_refuses_new_data_and_serves_all_else`.
