# Stores that were gone stopped timers

**Found by** a tester of [the new timekeeping](timekeeping-kept-old-times-as-proof.md). With all clocks right, one restarted survivor of `cluster recover` fired no dated timer, and refused deletions. Dead stores that were replaced and never removed did the same after a rolling restart.

**Cause.** A node needs half of the machines for a proof of the time, and counted every store in the map.

**Fix.** A round that has proven nothing after 3 s leaves out the silent machines that hold no copy (`timekeeping/holders.rs`). If it has heard half of the rest, the time lies within the clocks that it heard. A shard whose members are all fenced makes nobody a holder, since it stays in the map with them.

**Considered.** Giving fenced stores no say. A fence outlasts the store's return under its name, so a survivor would believe its own clock ever after, whenever the others were slow.

**Cost.** In such a cluster, timers and deletions wait 3 s after a start. Most clocks must be right among the machines that count, which may be a single survivor.

**What stays open.** While over half of the machines with copies are down, a shard may still have two of its three. A restarted leader there fires no dated timer. It cannot tell this from two wrong clocks that are cut off from three right ones, where firing would be early.

**A hole in the fix.** A tester of it lost four of six stores, so that each group had a majority or no survivor. `cluster recover` then took nothing over and fenced nobody, and the wait stayed. It now also fences the named stores if some group has no copy left. The timekeeper hears of a fence at once, where it used to wait for the next change of the map. The cost is that such a store, if its disk turns up, needs `cluster salvage`, as after any other recovery.

A fenced store still counts while a group that kept its majority lists it. It may have returned under its name, so leaving it out would let two wrong clocks decide among five. Its copies are replaced once there is a machine for them, and then it stops counting.

**Tests.** `silent_machines_that_hold_no_copy_or_only_lost_shards_stop_no_timers`, `a_minority_of_the_machines_with_copies_misleads_no_node`, `the_members_of_a_shard_with_no_survivor_are_fenced_…`; `known_issue_timers_wait_after_a_restart_while_most_machines_with_copies_are_down`.

**Later.** A store now [keeps a floor under the time](../clocks.md#after-a-restart) across restarts.
