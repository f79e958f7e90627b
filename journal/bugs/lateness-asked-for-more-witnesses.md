# Lateness asked for more witnesses

**Found by** `a_slow_fleet_under_five_times_that_load_settles_after_each_fault`. After a loss of all power, seed 1 had not settled in 300 s. Its machines were 88% busy, and some shard always had a late copy.

**Causes.** We counted what had made each packet between stores leave. Of a hundred, appends and their answers were 14.

- Questions about the time, their echoes and the leader's word were 43. A leader asked again once an entry had waited for one heartbeat, and on these machines every answer takes longer than that.
- Calling in the spare follower was 7 more, for the same reason.
- After two minutes, the rule for a lasting `overload` began to split shards and move copies. A few machines always had room by chance. Each order added work, and the fleet got worse from then on.

**Fix.** A leader asks again only after twice its entries' usual wait, and 0.6 s at most. It does not call in a spare that is more than a heartbeat behind. No copy moves and no shard splits for an overload while most stores are strained.

| Seconds to settle after each of the three faults, in seeds 0 to 7 | Median | Longest | Seeds that did not settle |
|---|---|---|---|
| Before | 69 | Over 300 | 1 |
| Afterwards | 47 | 211 | 0 |

With only the first two changes, seed 5 ran into the third cause.

**What failed.** Ticks of a third of the quorum's lag in place of an eighth, and no echoes while ticks follow the lag, changed nothing. A store here has five requests a second, so its ticks have nothing to gather.

**What it costs.** After a spell of slow answers, a lost append's question is repeated up to half a second later. A cluster in which most stores are strained leaves a hot shard where it is.

**What is left.** The fleet is offered nearly all that it can carry, and no rule sheds packets. Shards still change leaders about once in three seconds, and which seeds are slow changes with any change of a core.

**After [busy stores began to repair four copies at once](../choked-links.md),** seeds 0 to 3 settled within 31 to 161 s of each fault, with a median of 51. So that is no better and no worse.
In the slowest case, 123 leaderships began in 161 s. The planner had ordered 38 handovers for queues that wait, 6 for shares, and 17 repairs. Machines were 76 to 90% busy on average, and one always 100%. No fix was tried.
