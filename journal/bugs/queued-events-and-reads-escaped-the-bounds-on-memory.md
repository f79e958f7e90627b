# Large events and runs' reads escaped the bounds on memory

**Found by** reading the executor for all that holds bytes, while [the node's budget](../one-budget.md) was built.

| What | Cause | Fix | Test |
|---|---|---|---|
| 200 programs whose events of 250 KB waited for a load held 50 MB | An event stopped counting once its handler had begun, and each program's next was kept however short memory was. | A large event needs a grant to be fetched or to begin, and counts until its run has ended. | "events that wait for a load" in `every_kind_of_work_…` |
| What finished runs had read | A run's footprint pinned whole cells until its wave was accepted, though it needs only their ids. | A lane that is out of memory evicts the values. | `what_finished_runs_have_read_is_evicted_…` |
| Eight runs that each read 240 MB took a node of four lanes to 973 MiB, where the manual allows 794 | Each lane let one do so, whatever the others did. | Beyond 2 MiB, on a lane that is out of memory, a run needs a grant too. | `a_run_that_reads_much_waits_…` |
| With that fix the same load still took 903 MiB | Eviction trusts for a second that what it could not free stays so. Each lane thus kept its last reader's documents. | The end of a run that has loaded much ends that trust. The load now takes 463 MiB. | `what_a_large_run_has_read_is_evicted_…` |
| Feeds that came before their space had opened | Each space kept 8 MiB, which nothing counted. | They count, and a lane that is short of memory keeps 16 KiB. The rest is repaired from the store. | None of its own |
