# Slow syncs make watched results fill the memory

**Open. Found by** a tester of the executor, in 0.6.0.

**How it showed.** Twenty watched queries had results of 900 KB, and their input changed 50 times a second. While the disks' syncs hung, the node grew by 350 MB a second, from 150 MB to between 1.6 and 1.9 GB. It stopped only when the subscription lapsed, after 5 s. Syncs of 2 s led to 1.5 GB.

**Cause.** `answer_topic` lets a query run again while its last result still waits at the output gate. Each new result joins the older ones in `Gate::waiting`, and nothing counts them.

**Planned fix.** One memory budget for each node, which results draw on until they have left. No fix was tried.

**Test.** `known_issue_watched_results_wait_for_a_slow_sync_…` tells the executor of changes, but of no commit. With commits it passes.
