# Runs that grew on every thread filled the memory

**Found by** a review of what holds memory.

**How it showed.** 200 spaces each ran a handler that filled 50 MiB, on one node with `--threads 16 --memory 128MiB`. It reached 1,031 MiB, where the manual allows 794.

**Cause.** Each thread let one run grow to 64 MiB, whatever `--memory` was, and a node has up to four such threads for each lane.

**Fix.** A run that grows past 2 MiB also needs [one of the node's seats](../budget-outside-the-executor.md#runs-that-grow), and another past 8 MiB. The same load now takes 322 MiB.

**Cost.** With the default `--memory`, 24 runs can be past 2 MiB at once, and three more past 8 MiB. The load took 22 s against 19, on three cores, so a machine with 16 would lose much more. Four steady spaces beside it had a p99 of 50 ms against 274, but their longest wait was 14 s against 5. From reading, runs that wait to grow fill their lane's places for paused runs, so that other runs there wait unless they end within their first slice.

**Tests.** `only_so_many_runs_of_all_threads_…` and `runs_of_many_threads_grow_within_…`.
