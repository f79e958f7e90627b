# A surge got steady tenants refused

**Found by** [`bench --fault surge`](../trouble-together.md), which refused up to 3,839 of their requests near the cluster's peak.

**Cause.** In the lane's model, stalls, a wavering pace and a fifth less speed cost them nothing. Two seconds at half speed cost 4,649: within a second, less than the usual rate counted as usual, and in a surge the rest is refused after 300 ms.
Also, a leader that took over after a failure knew no rates, and learns none until the surge is over.

**Fix.** The whole usual rate counts until usual work has been too much for 2 s more. During a surge, each lane tells a shard's other copies the rates of its 4,096 largest spaces, every 5 s.
A leader that was told also skips the 5 s in which it would let all in. With the rates alone, steady tenants still lost 13,474.

**Cost.** In that slow time, the p99 of accepted events rose from 1.1 to 1.6 s. The rates need a new message, so they go only after `finalize`.

**Left.** After those 2 s the largest tenant's own backlog stood for 3 s, so that space was limited, and lost 857. A surge that begins within seconds after a failover meets rates that are only partly learnt. The benchmark was not repeated.

**Tests.** `steady_tenants_are_not_refused_when_their_lane_slows_…`, `steady_tenants_keep_their_standing_when_their_leader_fails_…`.
