# A crowded controller kept a fleet moving

**Found by** the simulator, in a search for [clusters that do not recover](a-saturated-node-never-regained-its-links.md). Thirty slow machines that were 18% busy got a hundred times their load for 10 s. For the next 150 s they stayed 47 to 81% busy, moved hundreds of copies, and failed about a tenth of the posts.

**A fix that failed.** While the controller's machine was crowded, the planner started only one improvement in 30 s. In half of all seeds, 1% of posts still failed a minute later, and the fleet took 100 to 160 s to form. That rule is gone.

**Cause.** Each machine's time was summed by kind of message, beside the planner's orders. That showed four causes, which fed each other.

| Found | Fix |
|---|---|
| An answer with news waits for the control group to confirm its leader, and every 7 ms a batch began another round of heartbeats. Those took up to half of the controller's machine, which stayed up to a second behind. Its own clients got 503, relief moved its shards, and each move was more news. | One batch is under way at a time, so a late controller begins fewer rounds. |
| A new controller counted only the shards that had reported. The stores that were slowest to elect leaders looked empty, and one got seven more copies at once. | The others count as the map has them. |
| A leader could move ten empty shards at once. Each adds three peers for the old members, whose heartbeats saturated them. | A light copy costs 4 of a store's 32 units, and not 1. |
| Relief copied shards away from the machines that were merely the last to catch up, and evening out brought others back. | For 10 s after the fleet was full, or a controller began, only leaders change. |

| Seeds in which posts failed a minute after the overload | | The last failure in the others, s |
|---|---|---|
| Before | 3 of 6 | |
| The first fix, without the rule of 30 s | 3 of 6 | 4 |
| Batches 90 ms apart, in its place | 2 of 6 | 8 |
| The first two, batches 60 ms apart, and no empty shard goes to a busy machine | 3 of 12 | 9 |
| The first three, and batches 60 ms apart | 0 of 12 | 27 |
| **All four** | 0 of 12 | 12 |

The fleet now forms in 38 to 48 s. Keeping empty shards off busy machines was dropped: one busy team then held up all evening out, and the fleet passed for settled with 16 copies on some stores and 4 on others.

**Cost.** A store sends or takes 8 light copies at a time, in repairs too. An answer of the controller can wait for one more round. It was not run on real machines.

**What is left.** A node that has lost the controller asks each seed for the whole map every 2 s. That took a seventh of those machines until a controller was elected.

**Tests.** `a_slow_fleet_of_thirty_stops_moving_shards_after_an_overload`, `stores_whose_shards_have_no_leader_are_not_taken_for_empty_by_a_new_controller` and `a_team_that_is_the_last_to_recover_from_an_overload_keeps_its_shards`.
