# Calls went back to a silent leader

**Partly open.** The target of 1.5 s is met in seven of nine simulated seeds, and missed on six real machines: writes at other nodes waited 1.8 s, and events 3.8 s, while both heirs opened cold spaces.

**Found by** testers of six and of nine machines, where one silent machine cost waits of 3.3 and 3.5 s. The simulator showed 2.1 s, which nobody had traced. Other seeds had 3.4.

**Causes.** The new leaders served after 0.95 s. All three further delays were calls that still went to the old one.

| Cause | Fix | Longest wait afterwards |
|---|---|---|
| A gateway asked the other copies who leads, but always about its oldest call. So it learned of one shard in each 100 ms, or of none if the copy itself now led that one. | It asks about each shard of a leader that does not answer. | 2.0 s in seed 0 |
| **The new leader's own executor sent a space's first load to the old leader,** and waited 0.7 s. It knew only the map, and the control group had lost its leader too. | A space's calls go to the node that has granted it. | 1.42 s in seed 0; 1.37 to 3.4 in ten others |
| A call that was turned away during a handover tried the copies in turn, the silent one too, and waited there for 1.9 s. | A node that has left a call unanswered is passed over, unless it is said to lead. | 1.38 to 1.64 s in twelve seeds |

Those are four or six machines at 500 posts a second, with spaces that take 40 ms to open. The simulator reports no broken link to a paused process, where a real node does so after a second. So real machines gain less from these fixes, except beside [a choked link](../choked-links.md).

**The first fix kept an overload going.** Where all nodes were saturated, every leader was late, and the questions buried the followers. Ten seconds after the load had fallen, posts still waited up to 6 s, and 20 failed.
So the leader must now have been silent for 300 ms, and a follower that has taken 100 ms is spared for 2 s. Nor does a follower whose own queues wait give up on a stale leader, which had added elections. The four bad seeds then had waits of 45 to 68 ms, and nine silences 1.31 to 1.54 s.
`a_saturated_fleet_serves_again_…` found that.

**A wrong guess:** that the rest was the cost of opening the spaces. With no such cost the wait was still 1.66 s, which led to the second cause. It is now 0.97 s, and 1.24 with half the cost.

**A shorter election timeout** of 600 ms gave 1.32 s against 1.42, in one seed. It was not kept: a leader that stalls for that long would be replaced.

**What stands in the way.** After the election the survivors open all the lost spaces at once, and the winner does that while it hands half of the shards on. Warming them during the silence would need each leader to tell its followers all the time what its spaces use.

**Tests.** `posts_wait_under_two_seconds_…`, `the_followers_of_each_shard_of_a_silent_leader_…` and `a_call_that_is_turned_away_between_two_leaders_…`.
