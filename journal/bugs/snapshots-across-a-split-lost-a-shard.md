# A restore deleted the only rows of a shard that split off between the snapshots

**Found by** a tester of the operator's tools, in 3 of 10 clusters.

**How it showed.** Four of six stores were snapshotted. Two more joined, so shards split and moved. The other four got their snapshots after a stop, and all were put back. `cluster recover` then said that a shard had no copy left, and up to 14 of 200 documents, all older than every snapshot, were gone.

**Cause.** The shard's rows were only in its parent's early copies, which the parent's later members removed or refilled. Such copies were kept only while the map had the other half without a leader, and only a census writes that. But a majority of the control group had written nothing since its snapshots. Its markers fitted, so nobody called the roll.

**Fix.** That of the [third hole](a-salvaged-store-deleted-a-split-off-shards-last-rows.md): no copy drops rows until a running store has shown a later copy of them, whatever the map says. The tester's script then passed on 20 of 20 clusters.

**Rejected.** A roll call whenever a store finds its disk outdated. One old disk would then make the control group wait for every store. Nor does it need a census: if its majority is current, it has every map that was ever published. A shard's restored voters wait for that map, so former members are behind it. A copy can be ahead of it only by a change that was still under way, which the mapped members show if their snapshots have it. 600 seeds of the test broke no promise.

**Test.** `snapshots_from_before_splits_lose_no_shard_if_the_control_group_calls_no_roll`. Without the fix, a third of its seeds fail.
