# Sharing a failover

## The problem

On [nine machines](nine-machines.md), all eight shards of a silent machine went to one survivor, and the longest wait was 2.7 s. Three nodes of one core did the same: the heir stood at 100% for four seconds, beside a node that was half idle.

It is no chance. A leader's groups all [spare the same follower](riding-along.md), so that they share packets. That follower's logs are a few entries short, and it can win none of the elections.

## Options

| Option | |
|---|---|
| Spare different followers in different groups | Not built. Both followers would then get a packet and make a sync at every tick, all the time, for the sake of a rare second. |
| Let the followers stand in another order for each group | Useless: the shorter log loses whoever stands first. |
| Leave it to the planner | That is what happened. It acts after 1.5 s of waiting and 3 s of settling, and the shards that it moves are opened twice. |
| **The winner hands every second group on before it serves it** | Built, in `replica/group/sharing.rs`. |

The term's first entry commits only once the other survivor has the whole log. So at the moment when the winner would begin to serve, a plain transfer needs one more round trip and one election, and no rule for votes changes.
A heartbeat that is sent at the election tells whether the other is reluctant, as a starved store or one with a full engine is. It then gets nothing. Calls wait in the winner's lobby meanwhile, and are sent on.

Groups are counted, and not weighed: a follower does not know their loads.

## The busiest spaces came last

With the shards shared, a slow spell of the host still gave a longest wait of 4.4 s, while the median stayed under 50 ms. A new leader knows no space's usual rate, so all that it had inherited counted as excess. Excess
gets equal CPU time for each space, which is right for a flood. Here it left the whole backlog to the few busiest spaces, whose calls waited their 1.5 s and were then accepted behind everybody else's.

For 5 s after a shard has come unannounced, its calls now count as usual, and so go by age. A leader that fails during a surge has told its followers the rates, so nothing changes there, and the trust ends as soon as any surge begins.
The lane's own tenants now share the wait. In the model of a lane, the longest wait after the election fell from 1,690 ms to 1,000.

The first form trusted spaces that had no account on the lane. After a kill, calls then still waited their 1.5 s. By our reading, callers that searched for the leader had opened those accounts just before. It now goes by the shard's range.
