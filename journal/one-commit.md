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

## The rules in 0.4.0

An event waits for one commit, and its effect for two. Steps 2 to 7 run **ahead of the commit**, on the leader's
pending state. In a node with both roles they are [one edit of the space](one-edit.md#the-rules-in-040), on one lane.

A path starts with its crate: `store/shard/spaces/feeds.rs` is `crates/store/src/shard/spaces/feeds.rs`.

| Step | Start reading at | What happens |
|---|---|---|
| 1. Post | `gateway/api/events.rs` | Any node checks the token and the payload, and calls the leader of the space's shard. |
| 2. Accept | `node/cores/lane.rs`, `store/rules/events/post.rs` | A lane takes its round's calls space by space. The leader [admits](../docs/limits.md#overload) the post, checks its idempotency key, gives the event the space's next seq, and grants a lease if the space has none. |
| 3. Feed | `store/shard/spaces/feeds.rs`, `executor/space/feed.rs` | The leader pushes the event to the holder at once, in seq order with all other changes to the space. |
| 4. Run | `executor/space/run.rs`, `sandbox/runner.rs` | The handler reads the cache. A leader on the same lane answers a miss on the spot. Otherwise the miss pauses the run, and parks its program until the load settles. |
| 5. Derive | `executor/graph/` | Indexes take in the documents that changed, and derived values whose inputs changed are recomputed. [Costly ones](../docs/programs.md#when-derived-values-run) follow in later waves. |
| 6. Wave | `executor/space/wave.rs` | The runs' writes, outcomes and effects go to the leader as one wave, with what they read. A separate executor sends an edit of a document of 1 KiB or more as a delta. One that does not fit the stored document is a conflict, and the next wave has none. |
| 7. Judge | `store/rules/events/wave.rs` | The leader checks the epoch and the reads, numbers the effects as outbox rows, and feeds its verdict at once. The next wave can then go, so many may await one commit. |
| 8. Commit | `node/cores/store_host.rs`, `replica/group/lead/` | At the node's **tick**, what all lanes have written becomes one [packed](packed-entries.md#the-format-in-040) log entry for each shard. An entry is cut between two requests once it has 2 MiB. A row that was made and deleted since the last tick is left out. Once the entry commits, the **output gate** lets out all that rests on it. |
| 9. Deliver | `store/shard/drain/`, `store/courier.rs`, `store/rules/effects/` | As the entry commits, the leader sends its rows, in one call for each target shard and lane. A target takes only the next row from each source. There they are events, at step 3. A send to the sender's own space becomes an event in step 7 already, up to 256 in 50 ms, unless an earlier one still waits. |

The tick does not wait for a slow handler or a load: the acceptance then commits alone, and the wave in a later entry.

### Running ahead

What ran ahead is lost with its leader, so nothing may tell of it. A wave follows all that it read in the same leader's log, and
commits only if that does.

| Danger | Rule |
|---|---|
| A seq that never committed is given out again, and an old wave finishes a different event. | A lease ends with its leadership, which an election, a handover and a split each end. The holder then forgets the space. |
| A wave is built on one that is refused. | A wave is cut only once the one before has its verdict. |
| A document is loaded from behind what was fed. | A load reads the space as its lane has it, pending writes included. |
| An answer, a watch update, a log line, an effect or a request escapes early. | The leader holds each with the writes before it, in `store_host.rs`. |
| A derived value escapes early. | The holder keeps it until the leader says that its seq has committed, in `executor/gate.rs`. |

### Why the promises hold

| Promise | Mechanism |
|---|---|
| A handler commits exactly once | The wave that commits its writes also takes the event off the queue. A wave is named by epoch and number, and the store records its fate, so a resend changes nothing. A wave of an old epoch is refused. |
| A handler reads loaded data | A cache entry is loading, present, absent or failed; there is no placeholder. The cache is the store's state at one seq. Only direct writes and deploys can outdate what a wave read, each leaves a change row, and the commit checks the reads against those rows. |
| An effect is applied exactly once | Rows are numbered for each pair of spaces, at commit, and each names the one before. The target moves its mark in the write that accepts a row, so a second leader only sends duplicates. |
| A schedule's tick is one event | A schedule has one row, for its next tick. The write that accepts the event moves that row on, whatever the handler does later (`store/rules/events/ticks.rs`). |
| A webhook is one event | The leader checks the signature before it opens an edit. The write that accepts the event also stores its key, which has rows of its own since it outlasts any period (`store/rules/events/hooks.rs`). |
| Events run in order | A space has one queue, and a program's next event waits for its previous one. |
| Nothing acknowledged is lost | No reply leaves a leader before what it rests on has committed and a quorum has confirmed the leadership. After a start, a copy neither votes nor answers until its disk is [proved current](replication.md#the-proof-of-a-current-disk) or it has caught up with all other voters, so a disk may come back old or empty. |

None of these uses a clock. Timeouts only decide when to elect a leader, move a lease or send again. Timers and tokens do need [the time](../docs/time.md).
[Guarantees](../docs/guarantees.md) gives each promise's fault model and tests.
