# A removal put two copies in one zone

**Found by** a tester of the core, who ran `cluster remove` under load.

**Cause.** `Fleet::taker` passed over the right zone's store once its budget was spent.

**Fix.** A group that still has three current copies waits for that budget. One that lacks a copy takes any store, and [is spread later](a-busy-zone-gets-no-copies-back.md).

**Cost.** A drain goes only as fast as its own zone takes copies.

**Test.** `a_removal_keeps_each_shard_in_three_zones_throughout`.
