# Choked links

## The problem

On six machines, a link that was held to 100 Mbit/s cost [waits of 45 s](bugs/relief-harms-and-repairs-crawl.md). Such a store's cores and queues are idle, so it looks like the best taker in its team.
Its followers never time out either: old heartbeats keep coming out of the queue, and a clogged link excuses any gap between them.

One machine shows it. Three nodes in network namespaces of their own carry `bench tidewell --scale 0.1 --doc-scale 0.02` at 2,000 events a second, and `tc tbf` holds one node to a share of what its link carried just before, both ways. No client talks to that node.

| The link is held to | Build | It led its shards for | Longest wait, s | Missed |
|---|---|---|---|---|
| 60%, for 40 s | Before | All of it | 40 | 23,715 |
| 60%, for 30 s | The leader abdicates | 3.0 s | 2.8 | 0 |
| 20%, for 16 s | The same | All of it | 18 | 7,203 |
| 20%, for 16 s | And followers give up on a stale leader | Under 4 s | 2.6 | 0 |
| 60%, for 45 s, among six nodes | The same | 2.7 s | 2.9 | 0 |

Each is one run, on a crowded machine, and the second to fourth of a test build. Every answer was right. In the last, the store had its share back 61 to 70 s after its link was freed.
With 3% of its packets lost each way, a store kept its shards, and the longest wait was 0.7 s.

## The measure

| Option | |
|---|---|
| What the kernel has not had acknowledged | Not built. It shows only the way out, and the simulator has no sockets. |
| A ping on each link | Not built: a new message, and so nothing before `finalize`. |
| The leader's lag of its quorum | Not built. It includes the followers' disks, and a store that leads nothing has none. |
| **The envelopes' headers** | Built, in `replica/lateness.rs`. Each names its sender's last synced batch, and repeats the receiver's. The shortest round trip so far is taken off, so distance does not count. |

## Whose fault it is

A store blames its own link once two or more others have answered 400 ms late for a second, and nothing else explains that. It asks them, with the question that a stopping store already had.

| What else could explain it | What rules that out |
|---|---|
| Its own threads wait | Those must be under 100 ms late. |
| The others are saturated. It would then pile its shards on them. | So must theirs be, by their own word. |
| All links are full, or the load chokes whoever leads it | None of them may suspect its own link, or have been spared for it. So at most one store of a team gives up. |
| An import, which fills any link | Its lanes must be serving events or small calls. |

It then leads nothing for a minute after the last sign, and twice as long after each relapse. The planner has a rule of its own, which needs no word from the store: one whose copies mostly lag is handed nothing until twice that time has passed, up to a minute.

## Getting the shards off

A handover waits for the last entries to commit, and gives its successor 0.9 s. Both pass through the queue. So the leader steps down at once, and sends one `Abdication`, which its followers treat like the end of its process. Writes in flight may be lost, as in a crash, and their calls are repeated. Until `finalize` it tries a plain handover.

**That was not enough,** as the third row shows: the question's answers took 8 s, and the abdication never arrived in time. Resetting the connections would have emptied the queue, but would also end any long entry for good, and was not built.
Instead a follower pays no heed to a leader whose envelopes are 1.2 s late, if the other voter's are prompt. Both followers must find that, or the pre-vote fails. An envelope of 256 KiB excuses its sender, and the rule holds for only 10 s in a minute, so that links which are all slow still carry long entries.

## In the simulator

A host's link now has a queue each way. `run_choked_link` holds it to 10 to 60%, one way or both, among three to six machines. In ten seeds the longest wait was 1.6 to 4.7 s, and no post failed.

## On six machines

At 25,000 events a second, a store whose link was held to 100 Mbit/s led nothing after 3 s, and got nothing back. Calls at other nodes waited 2.3 s at most. 10,221 events were missed, and clients with sockets to it waited up to 21 s.

## What is left

- For 5 s after that link was freed, the p99 was 2 s at the other nodes too, while it caught up.
- Calls through the choked node itself wait as long as its link makes them, and its copies lag.
- If only the way out is choked, the store looks sound once it leads nothing. It gets shards again after the minute, one at a time, until it chokes again.
- A queue that stays under 400 ms moves nothing.
- A store that gives up leads nothing at all, although its link might carry some shards.
