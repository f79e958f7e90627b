# Healthy nodes kept giving their shards away

**Found by** [runs on separate machines](../service-on-machines.md), and [thirty nodes on eight cores](a-crowded-fleet-stayed-slow-after-an-overload.md). It repeats on seven cores of a busy host:

```sh
tidewell-lab fleet rehearse --machines 15 --spaces 30 --rate 40,1000,40,40 --doc-scale 0.002 --memory 200MiB --warm-up 8s --duration 12s
```

**Cause.** A store counted as starved if it got little CPU time, as every store does on a small or shared machine. After half a second of delay it gave all its shards to any copy that was quicker
just then, even one that had been slow a moment before. The taker was slow in turn. Each then declined shards for one to sixteen minutes. So did any store for as long as it was slow, which on a busy host kept a new node from getting its share.

**Fix.** No reading of its own tells a starved store from a small one: there, too, threads wait for a core. Only the comparison does.

- A store sheds only after 1.5 s, and only if both other copies have been quick for 5 s and have not shed themselves. So a taker cannot pass everything on to the third.
- A store that gets its CPU time never sheds. That rule [had not paid](../health.md#on-real-machines-the-cure-was-the-illness), and the planner relieves busy machines. Its estimates of room, and the ten minutes in which a shard had to stay, went with it.
- Only a store that has shed declines shards, at first for 15 s.

| Debug builds, one run each | "This node lags" | Leaderships that ended, the cluster's growth included |
|---|---|---|
| Before | 191 | 1,048 |
| Before, on a busier host | 48 | not counted |
| With no shedding at all | 0 | 83 |
| Now | 0 | 75 |

The host's load average went from 40 to 200 over these runs, so their waits and misses cannot be compared.

**Cost.** A starved store keeps its shards a second longer, and for as long as a second copy is down or slow. One that stays starved gets two more trials in its first minutes.
A store that is slow for its own work waits for the planner. In one run of `bench --fault throttle` at 1,000 events a second, the throttled store still shed both its shards: the longest wait was 2.4 s, and nothing was refused.
The change has not run on separate machines.

**Still open.** Rolling restarts on a busy host still fail calls. In one run each of `--fault rolling` at 2,500 events a second, 16,706 were refused or cut before, with three verdicts of lag, and 1,386 now, with none.
The host was far busier in the first, and the second had a miss before any restart, so no gain is shown.

**Tests.** `small_machines_that_are_each_slow_for_a_second_now_and_then_keep_their_shards`, `a_taker_that_is_slow_in_turn_does_not_leave_all_shards_to_the_third`,
`a_node_that_is_slow_for_its_own_work_keeps_its_shards` and `a_slow_node_that_has_handed_nothing_over_declines_no_shard`.
