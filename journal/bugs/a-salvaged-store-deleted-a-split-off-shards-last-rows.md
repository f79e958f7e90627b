# A salvaged store deleted the last rows of a shard that had split off

**Found by** a tester of the operator's tools.

**How it showed.** A store died, a shard split, and the new half later lost all its copies. The operator salvaged the dead store's copy of the old shard, as the manual says. The store removed that copy within a second of its start, and 5 to 14 of 100 documents were gone for good.

**Cause.** A copy from before a split was kept only for shards that the map has without a leader. Only a roll call writes that. A control group that had never fallen still named the dead leader.

**Fix.** `cluster salvage` notes the kept copies in the log, with the tickets. Such a copy is not removed or replaced on the word of a narrower one, nor given up as a lost history, and the note passes to the children of its splits. It ends when the copy has recovered or been taken over, or when `cluster recover` has found a leader for each of its hashes.

**A second hole.** A recovery that took over no group fenced nobody. The store then joined as a stale member, and removed the same copy before it could be salvaged. The named stores are now fenced whenever a group has no copy left.

**Cost.** One more field in the log and one more message. A salvaged copy that no shard needs stays until `cluster recover --accept-data-loss` runs. Stores that were named as lost need a salvage in more cases.

**Rejected.** To keep such copies while the map's leader of the other half is down. That store may have come back empty, or with other shards.

**What remains.** A store that is started before it has been named as lost is an ordinary member, and drops a copy from before a split as ever. The manual's first step says to name it first, and the README lists the issue. It takes the loss of all three copies of the new shard.

A fix is left to try, and was not attempted. Every copy that is wider than its group's newer layout could be kept as a salvaged one is, until the control group has heard a leader for each of its hashes since that store's start. That needs a new report from the controller, since the map names dead leaders. A kept copy also cannot be refilled, so each store that missed a split would stay out of the old shard while the other half or the control group is down. That changes ordinary restarts, and needs more testing than there was time for.

**Tests.** `a_salvaged_copy_outlasts_restarts_…`, `a_salvaged_copy_that_no_shard_needs_…`, `a_copy_is_superseded_once_all_of_its_range_is_led`, `the_members_of_a_shard_with_no_survivor_are_fenced_…`; `known_issue_a_store_that_returns_unfenced_…`.
