# Finished runs of many spaces fill the memory

**Open. Found by** a tester of the limits, in 0.6.0.

**How it showed.** After one post, 1,500 spaces each wrote 8 MB. A node with `--memory 1GiB` grew to 3,208 MiB and had not stopped, where the manual allows 2,137. With 128 MiB, nodes that were killed at the manual's figure died 19 times in 70 s, since each restart met the same events. It showed in four runs of four, and not with costlier handlers.
Large derived values in 200 spaces once took 1,271 MiB, and 150 small deletions under four triggers 1,939.

**Cause,** from reading. `Journal::is_full` bounds what one space keeps for its next wave, and `may_add_a_job` grants each space 16 jobs however short memory is. So when runs are quicker than the log, every busy space holds two waves.

**Planned fix.** One memory budget for each node, which all spaces' finished runs draw on. No fix was tried.

**Test.** `known_issue_finished_runs_of_many_spaces_…` holds the commits back. The same runs in one space pass.
