# Cold runs' results fill the memory

**Open. Found by** a tester of the executor, in 0.6.0.

**How it showed.** In each of 24 spaces, 200 programs read 20 uncached documents and wrote 900 KB. The node took 1.3 to 1.6 GB, where the manual allows 985 MiB. With eight reads, which are too few for [scouts](../scouts.md), it took 460 MiB. 0.5.0 had no scouts, and took 690.

**Cause.** `on_scouts` puts each finished run, of up to 1 MiB, into `Job::scouted_run`, and a space may have 256 of those. `Scheduler::bytes` does not count them, and the journal's bound meets them only once they are replayed.

**Planned fix.** One memory budget for each node, which a scout draws on before it leaves. No fix was tried.

**Test.** `known_issue_cold_runs_bring_their_writes_back_…` holds the commits back, and gives the scouts a stand-in for their snapshot. With eight reads it passes.
