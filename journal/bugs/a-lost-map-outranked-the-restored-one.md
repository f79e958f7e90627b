# A map of the lost history outranked the restored one

**Found by** the simulator, in 13 seeds, and shown on real processes by a tester of the record: events never ran, with every node ready.

**Causes and fixes.** They were read from those seeds' logs. A seed means another run at each commit, so each cause has a test of its own.

| Cause | Fix |
|---|---|
| An executor that had kept running gave a store the lost map, as its relay, witness or stand-in. | Stores get maps, and send reports of groups, through stores only. The tree gains up to eight roots. |
| An executor kept lost entries, such as a retirement, since versions had been given out again. | Its beat carries a digest, and the answer to a wrong one is the whole map. |
| An executor's route lacked the true leader, so its guess was never sent. | The guessed node joins the route's copies. An executor also forgets all routes when its map is replaced, or an era begins. |
| The simulator damaged a disk before the others had copied its newer state, in seven seeds. That is a second fault. | It waits until the restored stores have caught up. |
| It delivered packets between stores that had all been down at once, in two seeds. No connection lasts that long. | It drops them. |

Giving each map its lineage would not have helped: the lost map is a true descendant of the restored one.

**Tests.** `crates/control/tests/cluster/restores.rs`, `an_executor_gives_its_map_to_no_store_and_refers_it_to_another`,
`an_executor_takes_all_routes_anew_when_an_era_begins` and `a_leader_from_an_older_route_is_tried_though_its_link_broke_in_the_restore`.
