# Messages that ride along

## The problem

On one-core machines [a packet costs more than an event](fleet-runs.md#packets-and-syncs-not-handlers). Among 30 nodes at 10 posts a second each, a post took 36 socket writes in 0.3.0,
and was to take 12 at most. One commit for an event, and fixed neighbours for the time, had brought that to 14 or 15. **It is now 11.3 to 11.5. TCP's segments fell by less, and CPU time on loopback not at all.**

We had each node log the kinds of messages in every frame that it received. Of 140 frames a second:

| Frames | Held only |
|---|---|
| 28 | Appends to the follower that the commit needs, and its echo of the time |
| 27 | Both followers' answers to appends |
| 15 | Heartbeats that confirm a read, and their replies |
| 14 | The heartbeat with which a group goes quiet, and its reply |
| 8, 8, 4, 4 | Clocks; deliveries of effects; membership; signs of life |

## What was done

- A spare follower's appends, its answers and all replies to heartbeats wait for the next message to that node, or else for the sender's next heartbeat. If the quorum is 20 ms late, the leader calls the spare follower in. Heartbeats go as often as before, so no failure is noticed later.
- A reply to a heartbeat reaches raft-rs only if the follower lacks what it had been sent by then.
- Trims go with any write of their shard in the second half of their wait.
- A leader asks only as many referees as it needs beside its followers, and all of them only once an entry has waited 100 ms.

Each row is one run of 15 s of `fleet rehearse --machines 30 --rate 10 --trial-rate 0 --space-rate 50 --doc-scale 0.005`, without link-time optimisation. The steps were measured together, not each alone.

| On a disk, on cores shared with builds | Writes for a post | TCP segments a second from a node, clients' included |
|---|---|---|
| Before | 14.0 | 223 |
| Spare appends, replies to heartbeats and trims ride | 13.3 | 217 |
| The spare's answers too, and no needless appends | 11.5 | 219 |

| In memory, on eight quiet cores; one build with the changes switched off and on | Off | On |
|---|---|---|
| Writes for a post, at 10 and at 60 a second | 15.3, 7.0 | 11.3, 5.7 |
| TCP segments a second, at 10 | 263 | 214 |
| Commit p50 and p99 at 10, ms | 2.4, 5.9 | 2.5, 5.4 |
| at 60 | 2.9, 10.0 | 3.3, 11.5 |
| A node's cores, at 10 and at 60 | 0.069, 0.157 | 0.066, 0.170 |

"Off" is somewhat worse than the old code, whose periodic heartbeats to a spare follower also waited 20 ms. The worse figures at 60 come from one pair of runs, and were not followed up.
In the replica simulator a new leader serves after 1,140 ms at the median, before and after.

## Wrong guesses

- That holding back the spare's appends would save most. They left with the next message anyway, and each was still answered at once.
- A reply that rides on an echo always arrives while an entry is under way. raft-rs takes that for a loss and sends an empty append, which is answered too. That took back most of the first gain.
- That a write saved is a packet saved. Linux acknowledges by itself after 40 ms, so at low rates a bare ACK often takes the place of the answer that waits. It wakes no thread, but a tunnel still has to carry it.

## Cost

The third copy has a write up to 100 ms after the commit, where it was 20, and applies it up to 300 ms later. Where every commit takes over 20 ms, the spare is always called in, and nothing is gained.

## What is left

An entry takes three writes, and a post makes about 1.5 entries. The echo could go with the answer, at the price of a second sync in a row. Clocks, membership and signs of life make about 40 writes a second whatever the load.
Links still grow with the fleet, since effects go straight to their targets' leaders.
