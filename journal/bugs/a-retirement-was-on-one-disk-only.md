# A store exited when only one other store had saved its retirement

**Found by** the simulator, seed 55000421.

**How it showed.** The control group and five shards had no leader, and the log said to start a store that had retired. Nothing was lost.

**Cause.** [A retired store waited](a-roll-call-waited-for-a-retired-store.md) for one store to save its retirement. That store lost its disk a moment later,
and a second member of the control group restarted before the news had spread. Two of three voters might now be old, so they called the roll.
The control group's log had the retirement, but a roll call goes by the stores' saved maps, and none of those had it.

**Fix.** A retired store waits for two stores. Only one disk is lost at a time, so a roll call hears one that knows.

**Cost.** A removed store exits a moment later. One that reaches only one store, among its seeds and the control group of its map, keeps running and logs why.

**Test.** `a_loss_of_one_disk_as_a_removed_store_exits_leaves_nobody_waiting_for_it` (5 of its 16 seeds fail without the fix).
