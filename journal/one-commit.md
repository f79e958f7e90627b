# One commit for an event

## The problem

At `37e8533`, twelve cores held 20,000 to 25,000 `tidewell` events a second on loopback, and 1,000 as three machines. A bare
replicated log did 25,000 on the same machines, so they were not the cause. An event waited for two commits and its effect for
3.8, it crossed between threads 26 times, and one thread ordered all of a store's writes.

## The design

[Architecture](../docs/architecture.md#the-path-of-an-event) describes it. These were the choices.

### Who orders a shard's writes

| Option | |
|---|---|
| One thread for the node, as before | It was the first thing to fill up, and would have had the handlers to run as well. Not built. |
| A thread for each Raft group | Every thread would sync and send for itself, and a node would need many more groups than cores to be even. Not built. |
| **Lanes** | Spaces share no row, so their writes need no order among them. Each core owns the spaces that hash to it, in every shard, and the Raft thread only joins their bytes into one entry. |

A lane reads a snapshot of the applied state under its own pending layers, so it takes no lock on the way. The price is that a
session must end on all lanes before a handover or a split: the Raft thread waits up to 300 ms for their last proposals, and
refuses all of a lane's later ones once it has refused one. A split used to keep the lower half serving. It now stops both for
one commit, which removed `Shard::shrink` and the hand-over of waiters, turns and requests to the new shard.

### How many waves are in flight

The plan was a chain of waves, each built on the unjudged one before, with a refusal voiding the rest. It turned out not to be
needed. The verdict comes from pending state, so it costs a call on the same lane, or one round trip from another node, and
no commit. The executor therefore still has one wave without a verdict, and any number without a commit. Its journal, its undo
log and its conflict rules did not change, and "a wave is built on one that is refused" cannot happen.

### What ends a lease

A seq that never committed is given out again by the next leader. Fencing each feed, load and wave by term would have let a
lease outlive its leader, but the holder would have had to undo what ran ahead. [Restores](restores.md) needed a random name for
each leadership anyway, so a lease simply ends with it, and the holder forgets the space. The cost is real: each change of leader
leaves its shard's caches cold. At 16,000 events a second on three machines, a planned move took the p99 to 1.3 s for some seconds.

### Leader and executor on one thread or two

`8f31867` puts each space's executor on the next lane, and `ace66af` takes that back. [Three machines](three-machines.md) has the figures.

### Who drains the outbox

The holder still does. It asks the leader whether a seq has committed, and that question waits at the gate like any other. **Draining
by the leader was not built.** With both on one lane it would save a plain call and the rows on the feed, while the profile puts the
costs of an effect elsewhere: in the engine's reads of counters and marks, and in the second event. With roles apart it would save two hops.

## Planted faults

Each row is one line changed in a release build, run on seeds 0 to 59. The unchanged build passed all 60.

| Planted | Seeds that failed | Mostly as |
|---|---|---|
| A lease outlives its leader | 31 | The audit: two things took one seq |
| The wave after a refused one is not checked | 2 | `WrongRunRead` |
| A load reads documents from the applied state alone | 35 | `WrongRunRead` |
| A 202 or a duplicate's answer leaves at once | 13 | The audit |
| A result leaves at once | 9 | The audit, `WrongOutcome` |
| A direct write is confirmed at once | 8 | `CommitLost` |
| A read leaves at once | 9 | `WrongRead` |
| A watch update leaves at once | 8 | `WrongUpdate` |
| An effect is delivered at once | 8 | The audit |
| A delivery is acknowledged at once | None; seed 70 did | `EffectLost` |
| A derived value is answered at once | None; seed 94 did | `WrongRead` |

The last was rare because the audit did not read holders' answers, which it now does. Log lines and HTTP requests were let out early
on real processes instead: see [the output gate](checking-the-output-gate.md). A slow handler that holds up an acceptance, and a lane
that blocks, cost only time, and were not planted.

## What went wrong

- **Empty waves without end.** A space that is behind has each wave ask for the next one's turn, and a turn must be ended by a wave.
  That cost a commit each time round, and so was harmless. With verdicts at once it spun, wrote a header each time, and a recovering
  copy never caught up. One seed in 18,000 showed it. The first fix, no turn after an empty wave, made a busy space lose 16 waves in a
  test that allows few. Now a wave takes a turn only while recent ones had runs.
- **The audit saw seqs given twice after a restore.** It forgot what had committed, but not what the lost leaders had fed, and a
  late delivery then vouched for that. The audit was wrong.
- **A read's error was not gated,** though it can rest on what has yet to commit. A review found that.
- **Reads that nobody waited for.** A slow executor worked only on reads whose askers had already given up and asked again. It now
  refuses reads while a long line of them stands.
