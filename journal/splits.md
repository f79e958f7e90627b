# A split keeps its leadership

## The problem

A split moves no data, and yet it was the dearest thing that a cluster did to itself. The leader stopped serving, and drew a new leadership for each half. That ended every lease, so the same
lane dropped every space and opened it again. In earlier measurements at a35585d0, splitting both shards of a one-core node at 3,000 events a second cost about 4 ms for each space, and at 6,000 a second
it left one event finished in a second and waits of 17 s. Many small shards are the way to make moves small, and nobody could afford to make them.

## What is kept

The session still ends, since the lanes must hand in their last writes before the split's entry. Both halves then begin under the **same leadership** and age clock. So each lease stands, and its holder
notices nothing. Each lane also keeps its decoded rows and its filters of keys (`store/shard/spaces/heirloom.rs`). Calls that come in the gap wait on the lane (`node/cores/lobby.rs`).

| Option | |
|---|---|
| Divide the lane's whole `Shard` in two. | Not built. It has about thirty tables by space, and each new one would have to learn to divide. |
| Open both halves as a new leader does, and pass on only the two large caches. | **Built.** Everything else is rebuilt from the headers, by the code that every election tests. |
| Keep the leases, and no cache. | An earlier trial cost 0.8 and 2.5 ms a space, against 0.7 and 0.3 with the caches. |

## Why it is safe

A lease ends with its leadership for one reason: the holder runs ahead of the log, so it may have seen writes that never commit. Event ids and effects' places name the leadership for the same reason,
since a lost seq is given out again. The lane's caches and filters are right only while nobody else writes their spaces. So a half may go on under the same leadership if

1. all that the whole's lanes ever wrote has committed, and
2. nothing else has been written to the half since.

Then the half's state is exactly what the lanes last saw, and the split is no more than a pause. `node/cores/lineage.rs` establishes both, without a clock:

| Step | Why |
|---|---|
| Every lane has handed in its last proposal. If one misses the 300 ms, nothing is recorded. | A lane writes nothing after that proposal, so all its writes were offered to the group. |
| The lower half begins in the Raft term in which the whole's session began, one generation later. | Within a term a leader's log only grows, and the group refuses no proposal. It serves again only once its whole log is applied. That gives 1. A term has one leader, which gives 2. The generation rules out a group that began again and has reached the same term. |
| The upper half is recorded only at that moment. | A next leader may make the very same split after this one's writes were lost, and this node may then win the upper half's first election. |
| The upper half begins in the generation of its birth, and its log has only the entry that opened this term. | Any earlier leader would have committed an entry before it served. That gives 2. |
| A record is in memory only, and is used up by the shard's next session, whether or not that keeps the leadership. | A session that began cold may have written. A restart keeps nothing. |

If a step fails, that half draws a new leadership, as after an election. A lane takes caches only from a session of the same leadership, so that one decision covers them too.

What else told sessions apart by their leadership:

- **Backups** compare a part's range too, and both halves have new ranges. That is why a handover that times out still starts cold, although it meets both conditions: a cut would take a new hold for the old one.
- **Layers** are numbered afresh in each session. All of the old session's are reported as applied before the lower half begins, and each space's note of its committed seq is reset.
- **Requests** to other servers get 3 s to end before the split, as before. An attempt that is still under way is passed on by its key, and waits as after a takeover.
- **Watches** belong to one shard's channel. From version 6 on, each half takes its spaces' targets into a new channel, and first tells each node the old channel's last number.
  A node that has had every push moves its topics over without a read. If a half starts cold, nothing tells its nodes until their next renewal, up to a second later.
- Turns, paced commits and unacknowledged effects are forgotten. Waves are checked all the same, and marks absorb what is sent again.

## The simulator

`sim --splitting` splits the shard that is in use about 15 times a seed, among the usual faults. Every copy gets the order, so a next leader repeats the split. In half of the splits the node is killed, paused or
cut off at one of four steps. In an eighth it is cut off beforehand, and in another eighth a lane stalls just before its last proposal.

Of the first 250 seeds, 244 had an upper half that kept its leadership, 117 an election between the last proposals and the split, 98 a late lane, and 24 an upper half that had had another leader. None failed.

Three faults were planted, one at a time:

| Fault | Caught by |
|---|---|
| The term is not compared. | The audit of messages, after about 30 seeds: a seq was given twice. |
| A session with a late lane counts as complete. | The first seed: its layers committed out of order. |
| The upper half ignores an earlier leader. | **Nothing, in 200 seeds,** since harm needs the node to lead that half again while its caches last. The audit now watches who served a half first, and catches it in the first seed. |

## What it gained

Three nodes of one core carry `bench tidewell --scale 0.25 --doc-scale 0.05 --client shared`. Each in turn splits both its shards, about 770 spaces, by an order from a temporary hook. a35585d0 has no such hook, so
the comparison is the same build with the keeping switched off, which also does not warm the halves. The figures are the longest wait in ms, within about 3 s of each split.

| Events a second | Without keeping | With it | Before any split |
|---|---|---|---|
| 4,000 | | 33, 156*, 43 | 39 |
| 5,000 | 161, 125, 1,849 | 67, 52, 107; and 264*, 270*, 437* | 41; 88; 1,001* |
| 5,000, with calls turned away in the gap | | 86, 46, 393 | 66 |
| 7,000 | 108, 2,051, 1,655 | 82, 114, 55 | 36; 2,224 |
| 7,000, with calls turned away, and the planner moving shards throughout | | 68, 156, 168 | 377 |

A star marks a time when the shared disk's syncs were slow. Without keeping, every space was leased and opened again. With it, none was in 11 of 18 splits. In the other seven a quarter or half of a node's spaces was.
The planner of that build moved shards to even out their numbers, which the logs showed for the runs at 7,000 and were not kept to show for the others.

The lower half serves again after 5 to 11 ms, and the upper after 12 to 27. So a split is within its target of 100 ms about as often as a second without one was, on that host.

## What did not work

The upper half needs an election, and its other copies may be born a moment after this one. So the first version asked for votes at every tick for 100 ms. On real nodes the gap was 12 to 27 ms with or without that,
and on a slow simulated network it only added messages, so it was removed.

The first version also judged an inherited request by its seq in place of its leadership. That made every due request wait after a split, and not only those with an attempt under way.
