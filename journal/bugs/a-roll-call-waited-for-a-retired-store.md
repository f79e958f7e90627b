# A roll call waited for ever for a store that exited as retired

**Found by** a tester of [the fix for restores](writes-after-a-restore-vanished.md), on real processes.

**How it showed.** Every space answered 503, and the status said to start a store which exited at each start. It took either a loss of power just as a removed
store exited, or a restore in which only that store's snapshot was from after its retirement.

**Cause.** A roll call goes by the stores' saved maps. The retired store could be the only one whose map had its retirement, and it exited before it showed that map.

**Fix.** A retired store stays until a store whose map the controller has confirmed has saved one as late as its own. It asks the control group and its seeds.
Meanwhile it answers roll calls, but does not report, relay or welcome newcomers, since its map may be of a history that was given up.
So after a loss of power another disk knows of the retirement, and after a restore the store is heard in whichever order the stores start.

**Cost.** A removed store exits a moment later. One that reaches no store of the running cluster keeps running, and logs why every 10 s.
A time limit was not chosen, since a store that was started long before the others would then be missed again.

**Tests.** `a_loss_of_power_as_a_removed_store_exits_leaves_nobody_waiting_for_it` (8 of its 16 seeds fail without the fix) and
`a_restored_store_that_alone_knows_of_its_retirement_is_heard_before_it_exits`.
