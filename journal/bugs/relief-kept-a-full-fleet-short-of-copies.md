# Relief kept a full fleet short of copies

**Found by** the simulator, in [twenty slow machines at their full load](handshakes-kept-a-machine-saturated.md):

```sh
tidewell-lab sim --machines 20 --separate --start-over 0s --slowdown 4 --full-load --only-copies
```

**Cause.** A line of log at each round of the planner showed, in seed 0, that the lost machine's copies were all replaced within about 30 s. The groups that then counted as short had a copy that was behind, on a machine that was 90 to 100% busy.
Relief made that worse. It kept up to a dozen shards moving among machines without room, and split others.

**Fix.** While the machines are over 75% busy on average, relief changes only leaders. Repairs, and the replacing of a copy that stays behind, go on.

| Seconds until every copy had caught up | After the controller's machine is lost | After half the fleet returns |
|---|---|---|
| Before, seeds 0 to 2 | 92, 103, 126 | over 81, not finished, not finished |
| **Now**, seeds 0 to 2 | 38, 23, 38 | 18, over 116, 64 |
| No relief, seed 0 | 28 | 50 |
| No relief, and evening out fills no machine beyond 75%, seeds 0 and 1 | 28, 26 | over 136, 30 |
| No relief or evening out while any copy is behind, seed 0 | over 118 | |

The last rule let a burst of moves go whenever all copies had caught up for a moment. Handovers for lag play no part: simulated fleets never make any.

**Left open then.** In no seed did all copies catch up promptly after every fault. Admission goes by the leader and its quorum, so nothing slows the clients of a shard whose third copy is on a saturated machine.
Making them wait for it would let one slow machine hold up its shards, and was not tried.

Four groups once [lacked a copy for minutes after the load](../service-on-machines.md#1-the-whole-service-no), on six real machines. That was not reproduced. A repair waits for a store with twice
the shard's size free, and those disks had been nearly full, which may explain it.

**Cost.** In a full fleet a slow team keeps its shards, and relief does not isolate a hot space.

**Tests.** `a_full_fleet_neither_copies_nor_splits_shards_to_relieve_its_slowest_team`, and `known_issue_a_slow_fleet_under_five_times_that_load_does_not_settle` for the rest.

## With calm placement

All four seeds of that test now settle after each fault, so it has become `a_slow_fleet_under_five_times_that_load_settles_after_each_fault`, with the same shape and limits.
That is no proof. On a build that lacked only a fix to `merged` and the lowering by swc, seeds 0, 1 and 3 settled, and seed 2 did not after the loss of all power. Its cause was not traced.

After a loss of all power, every group asked for votes in packets of its own, which [also drowned slow founders](../calm-placement.md#slow-founders-kept-electing). With that mended, seeds 2 and 4 to 7 all settle, within 43 to 95 s of each fault.
So the issue is no longer listed, although we have not shown that this was its cause.
