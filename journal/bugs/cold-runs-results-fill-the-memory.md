# Cold runs' results fill the memory

**Found by** a tester of the executor, in 0.6.0.

**How it showed.** In each of 24 spaces, 200 programs read 20 uncached documents and wrote 900 KB. The node took 1.3 to 1.6 GB, where the manual allows 985 MiB. With eight reads, which are too few for [scouts](../scouts.md), it took 460 MiB. 0.5.0 had no scouts, and took 690.

**Cause.** `on_scouts` puts each finished run, of up to 1 MiB, into `Job::scouted_run`, and a space may have 256 of those. `Scheduler::bytes` does not count them, and the journal's bound meets them only once they are replayed.

**Fix.** A scout's run is kept only with a grant from [the node's budget](../one-budget.md). Otherwise its handler runs at home, with the documents that the scout has brought. The same load took the node to 742 MiB.

**Test.** `every_kind_of_work_stays_within_the_budget_and_gets_done`, with "scouts' runs".
