# A salvaged store deleted the last rows of a shard that had split off

**Found by** a tester of the operator's tools.

**How it showed.** A store died, a shard split, and the new half later lost all its copies. The operator salvaged the dead store's copy of the old shard, as the manual says. The store removed that copy within a second of its start, and 5 to 14 of 100 documents were gone for good.

**Cause.** A copy from before a split was kept only for shards that the map has without a leader. Only a roll call writes that. A control group that had never fallen still named the dead leader.

**Fix.** `cluster salvage` notes the kept copies in the log, with the tickets. Such a copy is not removed or replaced on the word of a narrower one, nor given up as a lost history, and the note passes to the children of its splits. It ends when the copy has recovered or been taken over, or when `cluster recover` has found a leader for each of its hashes.

**A second hole.** A recovery that took over no group fenced nobody. The store then joined as a stale member, and removed the same copy before it could be salvaged. The named stores are now fenced whenever a group has no copy left.

**Cost.** One more field in the log and one more message. A salvaged copy that no shard needs stays until `cluster recover --accept-data-loss` runs. Stores that were named as lost need a salvage in more cases.

**Rejected.** To keep such copies while the map's leader of the other half is down. That store may have come back empty, or with other shards.

**A third hole.** A store that was started before it had been named as lost was an ordinary member, and dropped its copy from before the split, by removal or for a snapshot. So did one that had only been cut off.

Now no copy drops rows on the word of a narrower one until it has heard, within the last 4.5 s, of a later state for each of its other hashes (`group/split_off.rs`). It asks the members of its group and those of the shards that have split off, as its own map and theirs name them. A copy that waits so is an ancestor like any other to `cluster recover`.

The first plan was to wait until the controller had heard a leader for each hash. That would have kept a store out while the control group was down, and a new shard might have needed that very store to elect a leader. One running copy with a state is as good a proof, and needs neither.

It costs two messages, and a round trip or two before such a copy is refilled. While all copies of a new shard are down, a store that missed its split is not ready and stays out of the old shard, which has one copy fewer meanwhile. The rows that come back are those that the store had when it left.

**Tests.** `a_salvaged_copy_outlasts_restarts_…`, `a_salvaged_copy_that_no_shard_needs_…`, `a_copy_is_superseded_once_all_of_its_range_is_led`, `the_members_of_a_shard_with_no_survivor_are_fenced_…`. For the third hole: `a_store_that_returns_unfenced_keeps_…`, the three `a_store_that_missed_…` and, with whole nodes, `a_shard_with_no_copy_left_comes_back_from_a_running_store_…`.
