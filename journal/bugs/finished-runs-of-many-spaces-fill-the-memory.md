# Finished runs of many spaces fill the memory

**Found by** a tester of the limits, in 0.6.0.

**How it showed.** After one post, 1,500 spaces each wrote 8 MB. A node with `--memory 1GiB` grew to 3,208 MiB and had not stopped, where the manual allows 2,137. With 128 MiB, nodes that were killed at the manual's figure died 19 times in 70 s, since each restart met the same events. It showed in four runs of four, and not with costlier handlers.
Large derived values in 200 spaces once took 1,271 MiB, and 150 small deletions under four triggers 1,939.

**Cause,** from reading. `Journal::is_full` bounds what one space keeps for its next wave, and `may_add_a_job` grants each space 16 jobs however short memory is. So when runs are quicker than the log, every busy space holds two waves.

**Fix.** A finished run, a derived value and a batch of an index's rows each take a grant from [the node's budget](../one-budget.md). Without one they are dropped, and made again once it has come. The same load leaves the nodes at 380 to 468 MiB, where the manual allows 793.

**Test.** `every_kind_of_work_stays_within_the_budget_and_gets_done`, with "finished runs" and "derived values".
