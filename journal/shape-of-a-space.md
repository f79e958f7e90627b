# The shape of a space

The executor's `Space` had 36 fields, and all 49 files under `space/` could change any of them. To learn what moved a
ready line or the feed's position, one had to read them all. The event path was about to be rebuilt in several places at
once, so the state was divided first, with no change of behaviour.

## What it is now

Each part is a folder whose `mod.rs` declares its struct, so the compiler keeps other folders out.

| Part | Fields | Files that can name them |
|---|---|---|
| `view` | 8 | 7 |
| `scheduler` | 14 | 15 |
| `graph` | 16 | 11 |
| `queries` | 6 | 4 |
| `committer` | 7 | 9 |
| `outbox` | as before | 2 |

| | Before | After |
|---|---|---|
| Fields of `Space` | 36 | 13: six parts, and seven about the lease |
| Methods of `Space` | 334 | 240 |
| Lines in those | 4,684 | about 3,800 |
| Files with such methods | 34 | 36 |
| Lines of the crate | 11,270 | 11,743 |

`space/mod.rs` gives the order of calls, and `space/timers.rs` the one table of timers, as quinn-proto's `Connection` does.
The quota went to the committer and the portion of spare capacity to the scheduler, since both stay with the holder
wherever effects are drained.

## What was missed

- **The crate was to get shorter, and grew by 4%.** A read of a private field takes a method of four lines, and longer paths
  wrap. The copies that came to light (an edge's cell, the journal's writes, ending a job, picking jobs) were a few lines each.
- **`Space` does more than join the parts.** Of its methods, 50 touched one part and moved there, and 43 more moved with the
  view as an argument. Most of the rest are one ring of calls: a write disturbs the graph, which spoils a job, which lifts
  a shield, which wakes a job. They stay methods of `Space`, each in the folder of the part that leads, and reach the other
  parts by methods. Ten that touch one part stayed beside the rule that they serve.
- **Two fields stay open:** the view's `cache` and the scheduler's `queue`. Each guards its own tables, so hiding them would
  only add forwarders. The fields of a `Job` and of a cell are open too.

## Options that were not built

Parts that return lists of consequences for `Space` to hand on would break the ring, but allocate on the hot path and
reorder wake-ups. Passing each method the parts that it needs says nothing once it needs four of six.

## How it was checked

The simulator's whole trace, every message and mark, was compared before and after for 80 plain seeds and 12 strained ones.
At first 19 differed, though no logic had changed. A space counts its own `size_of` against the memory budget, and a `bool`
that moved to the view no longer shared its padding with another, so a small cache evicted at other moments. With that
flag back in `Space`, all 92 are the same but for the simulator's progress line, which goes by the wall clock.
