# A store that lost its `map` forgot its cluster and its fences

**Found by** a tester of the store, on real processes. The case of other seeds was known.

**How it showed.** A store had been fenced, emptied, and was a full member again. After one flipped bit in `map` it took itself for fenced, and exited at every start. A store
without `map` whose seeds were of another cluster joined that one, with its data.

**Cause.** The cluster's id, and that the store had been empty when it met its fence, were kept in `map` alone. Both are facts about the data.

**Fix.** They are also in `LABEL`, which is checksummed, written before the map, and lost only with the data. A folder of an earlier release gets them from its map at its first start.

**What it cost.** One more file is synced when the id or a fence is learnt.

**Tests.** `a_fence_neither_lapses_nor_returns_with_the_loss_of_the_map` and `a_store_that_has_lost_its_map_does_not_join_the_cluster_of_other_seeds`.
