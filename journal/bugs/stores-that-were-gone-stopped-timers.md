# Stores that were gone stopped timers

**Found by** a tester of [the new timekeeping](timekeeping-kept-old-times-as-proof.md). With all clocks right, one restarted survivor of `cluster recover` fired no dated timer, and refused deletions. Dead stores that were replaced and never removed did the same after a rolling restart.

**Cause.** A node needs half of the machines for a proof of the time, and counted every store in the map.

**Fix.** A round that has proven nothing after 3 s leaves out the silent machines that hold no copy (`timekeeping/holders.rs`). If it has heard half of the rest, the time lies within the clocks that it heard. A shard whose members are all fenced makes nobody a holder, since it stays in the map with them.

**Considered.** Giving fenced stores no say. A fence outlasts the store's return under its name, so a survivor would believe its own clock ever after, whenever the others were slow.

**Cost.** In such a cluster, timers and deletions wait 3 s after a start. Most clocks must be right among the machines that count, which may be a single survivor.

**What stays open.** While over half of the machines with copies are down, a shard may still have two of its three. A restarted leader there fires no dated timer. It cannot tell this from two wrong clocks that are cut off from three right ones, where firing would be early.

A tester of the fix lost four of six stores, so that each group had a majority or no survivor. `cluster recover` then takes nothing over and fences nobody, and the wait stays. Adding a store and removing a lost one ended it. A fix that is left to try is for the command to record the stores that were named as lost even then.

**Tests.** `silent_machines_that_hold_no_copy_or_only_lost_shards_stop_no_timers`, `a_minority_of_the_machines_with_copies_misleads_no_node`; `known_issue_timers_wait_after_a_restart_while_most_machines_with_copies_are_down`.
