# Writes that were acknowledged after a restore vanished

**Found by** a reading of the code, and shown on real processes by a tester of the record: 33 of 33 writes.

**Cause.** With snapshots from both sides of a move, the former members looked like a group that had lost power, and served. The later members'
layout then had the higher generation, and made them delete their copies. Two remedies in the replica core alone had failed, since a rumour is only in memory and
the control group had no witness.

**Fix.** All snapshots are of one history, so the stores' maps are each other's ancestors. Nothing needs a lineage if nobody goes on before all is known:

- A majority of the control group with no proof calls the roll. It takes the newest map of any store, and the newest copy of each group.
- The first controller of the era stores both before it writes anything else, and only then confirms a store's map.
- A majority of a shard with no proof waits for that confirmation. Former members are then behind the map, and never lead.
- Whoever goes on leaps to a new era, in term and in generation, so the living history outranks the lost one.
- A removed copy is kept until it has seen a newer one. A tombstone's word is not enough.

**Cost.** After a loss of power, shards recover after the control group and not beside it, and a store that stays away stops all of them until `cluster resume`.

**What failed.** Waiting for every store hung the simulated fleet, which loses all power after one machine has died for good. So the map notes stores that are down and have no vote,
and a roll call waits only 2 s for those. One that had returned before its own snapshot finds that in the map, and stops.

**What no rule can mend.** [Snapshots that have no store in common](snapshots-came-back-as-two-clusters.md) come back as two clusters. Two old disks of one group lose what only they had, since no third disk holds it.

**Tests.** `snapshots_from_both_sides_of_retirements_or_splits_lose_no_write_but_those_between`, `work_after_restores_among_moves_keeps_every_promise`,
`a_roll_call_does_without_a_store_only_on_the_operators_word_or_if_it_had_long_been_down`, and
`crates/replica/tests/simulation/restores.rs`. The simulator no longer calls a restore off when members change between its snapshots.
