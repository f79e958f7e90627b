# Reads of many spaces filled the memory

**Found by** a tester of the limits, in 0.6.0.

**How it showed.** 600 spaces each read 8 MB at the same moment, at the node that led them. With `--memory 128MiB` it reached 1,235 and 1,457 MiB, where the manual allows 807.

**Cause.** `ReadLines` bounded each space's unsent answers, but not their sum, and readers made them faster than connections rendered them. From reading, nothing bounded the answers that had come from other nodes either, or those that readers were still making.

**Fix.** A read [takes from the node's budget](../budget-outside-the-executor.md#reads) as its answer grows. If it finds no room, it drops what it has, and waits as a small job. A large answer from another node, or from an executor, counts until its connection has had its turn, or becomes a 429. The same load now takes the node to 420 MiB. On three nodes, 300 such spaces took them to 550. 900 took them to 590, beside runs that grew and through seven kills and pauses.

**Cost.** While memory is short, the beginning of a read is made twice.

**Tests.** `many_spaces_reads_stay_within_the_budget_…`, `smaller_reads_pass_those_…`, `a_read_that_outgrows_its_room_…` and `large_answers_of_many_nodes_…`. They add up sizes, and measure no process.
