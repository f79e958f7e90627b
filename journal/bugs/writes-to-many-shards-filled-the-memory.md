# Writes to many shards filled the memory

**Found by** a tester of the limits, in 0.6.0.

**How it showed.** 150 spaces each deleted 8 MB of documents under four triggers, at the same moment. With `--memory 128MiB` a node reached 1,939 MiB, where the manual allows about 800.

**Causes.** A leader could have 8 MiB of pending writes for each shard and lane, and each could pass that by an edit of 32 MiB. And every group applied at least one entry in each round, while the engine's room was looked at only between rounds. So one batch could have 32 MiB for each shard, on followers too.

**Fix.** Pending writes [count in the node's budget](../budget-outside-the-executor.md#writes). Once a batch for the engine has 8 MiB, only groups with little to apply join it, and the others go first in the next.

| 60 such spaces, on three stores and an executor, one run each | The stores' peaks in MiB | Seconds, with writing the documents |
|---|---|---|
| Before | 991, 909, 857 | 46 |
| With the first half of the fix | 1,019, 899, 945 | 37 |
| With both | 500, 588, 587 | 43 |

We had expected the first half to be enough, and it alone gained nothing at this size. With both, 150 spaces took three nodes of both roles to 704 MiB at most, through five kills and pauses. Steady spaces beside the 60 still waited for up to 8 s, against 17 before, on three cores for all four nodes.

**Left.** Each lane can still pass the bound by one edit, since a request does not tell how much it will write.

**Tests.** `large_writes_to_many_shards_wait_…` and `large_entries_of_many_groups_go_…`.
