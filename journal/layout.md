# The layout of the code

## The problem

The crates showed the design, but their insides did not. Following one event meant finding its steps among 21 files
of a space and 22 of the store's rules, in alphabetical order. Four sets of files imported each other in a circle.
Commit 4ee73bd has that layout.

## Options

| Option | Result |
|---|---|
| Flat folders, with the order in a comment | What we had. The order was invisible in a listing. |
| A folder for each step of an event | Chosen. `executor/space` has six and `store/rules` three. What crosses them is `pub(in …)`, so nothing became visible outside. |
| A trait between the switchboard and a node's threads | Not tried: each method would have had one or two implementations, and no other use. |
| Each thread's inbox in a file of its own | Chosen. The switchboard knows the inboxes, and the threads know both. |

The simulator became a `world`, its `machine`s and their `faults`, which import in one direction. Six fields of a Raft
group became `Retention`, which decides how much log is kept.

After each step, 40 or 60 seeds from 7000 on gave the same `tidewell-lab sim --json` as before, byte for byte.

## What stays

| Where | Why |
|---|---|
| The circle of peer, dial and connection in `net` | It is the design: a waiting queue dials, a dial makes a connection, and a connection that ends may leave a queue waiting. |
| The circle of `recover`, `install` and `fetch` in `replica` | They are steps of one state machine. Moving their types to a fourth file would hide the circle, and part each type from its logic. |
| `Want` in the executor, beside `Load` on the wire | Most variants are alike, but a want names a cache's cell or a program's line, of which the store knows nothing. |
| The command's client, beside the lab's | One blocks and retries for a person. The other is asynchronous, and can make exactly one attempt, as a recorded history needs. |

## The journal's terms

The [glossary](../docs/glossary.md) has those that a user meets. These are the others.

| Term | Meaning |
|---|---|
| [Confined program](../docs/confinement.md) | One that has `can`, and may do only what that lists. In the code, `can`, `limits` and `paused` are its **bounds**. |
| [Index](../docs/indexes.md) | The documents under a prefix in the order of a key, with their counts and sums. |
| Followed value | A derived value under a trigger's prefix. It is **stuck** while no copy can read one of its inputs. |
| [Gap](../docs/programs.md#gaps) | A followed value's change that may be partly of a commit that skipped triggers. It is listed as a failure. |
| [Usage](../docs/usage.md#usage) | What a program has used in an hour: runs, CPU time and more. |
| [Cause](../docs/usage.md#causes) | What has led to an event: its parent, the root of their chain, a user and a trace. |
| Post | A client's request to add an event. |
| Acceptance | The write that gives an event its seq and its place in the queue. |
| Delayed send | A send with `delayMs`. The code calls it a timer. |
| Reply | The one event that tells a `replyTo` what became of an effect. |
| Outbox | A space's committed sends that are not known to have arrived, numbered for each target. |
| Courier | The part of a lane that carries its shards' outbox rows to the leaders of their targets. |
| Delivery mark | A target's record of the last outbox row that it took from one source. |
| [Hop](../docs/limits.md#hops) | One step from an event to an event that it causes. |
| Lease | One executor's right to run a space. That executor is the **holder**. |
| Epoch | The name of one grant of a lease. It is the fencing token that each wave carries. |
| Feed | The changes to a space, which its leader pushes to the holder in seq order. |
| Parked | Said of a program whose next event waits for a load. |
| Verdict | The leader's acceptance or refusal of a wave. |
| Change row | The record of a direct write or a deploy, against which the leader checks a wave's reads. |
| Running ahead | Running handlers on the leader's state before that has committed: speculative execution. |
| Delta | A document as its difference from the value before, its **base**. If a copy cannot read the base, the delta **waits** beside it. |
| Output gate | What holds back every answer and effect until the state that it rests on has committed. |
| Tick | The moment at which a node puts its lanes' writes into the log: a group commit. Of a [schedule](../docs/schedules.md), one of its events. |
| Trail | The places in memory that the last events of a space or program used, which a lane fetches together for the next. |
| [Admission](../docs/limits.md#overload) | A lane's decision to take a post or write, to let it wait, or to refuse it with 429, and how much time timers and index builds get. |
| [Allowance](../docs/limits.md#memory) | The resident size beyond which a node frees what it keeps only for speed. |
| Store | A node that keeps data. |
| Executor | A node that runs programs. |
| Errand | Work that a lane hands to another thread: a batch of documents of an index that is being built, or a few runs of watched queries. |
| Gateway | The part of every node that serves the HTTP API. |
| Group | A Raft group: a shard's, or the control group. |
| Copy | One store's replica of a group. It is a **voter**, or a **learner** while it does not count towards a majority. |
| Leadership | One node's unbroken time as a shard's leader, named by a random value. |
| Generation | A group's counter, which rises with each change of its members or its range. |
| Team | Three stores that hold the same shards: a copyset. |
| Beat | A node's periodic message to its **relay**, the next node on its way to the controller. |
| Referee | A store whose clock [must agree](clocks.md#the-rules-in-040) with a new event's time, whether or not it has a copy. |
| Witness | A node that pings a silent one. Only its word makes that one **down**. |
| Delay | How long work waits in a store's own queues. A store [lags](../docs/placement.md#leaders) while it stays high. |
| Recovery | How a copy that may have forgotten things comes to [vote again](replication.md#what-happens-when). |
| Marker, stamp, ticket | The three parts of [the proof](replication.md#the-proof-of-a-current-disk) that a restarted store's disk is current. |
| Takeover | A survivor's becoming the only voter of a group that has [lost its majority](../docs/recovery.md#a-lost-majority). |
| Era | A group's time from one takeover, one restore of a backup, or one start of a majority with no proof of current disks, to the next. Its generation and its spaces' seqs leap at the beginning, and its term too unless a backup began it. |
| Roll call | The control group's hearing of every store's map and copies, before it begins an era. |
| Snapshot | The state of one moment: of a space for a read, of a group for a new copy, or of a store's disk. |
| Rollback | A shard's return to an older state, when several stores [come back from snapshots](../docs/snapshots.md). |
| Age clock | The time for which a shard has had a leader. Keys and outcomes expire by it, a [period](stored-rows.md#keys-and-outcomes) at a time. |
| Random seed | The number that fixes the choices of a [simulation](../docs/simulator.md) or a benchmark. It is the `--seed` of `tidewell-lab`. |
| Checker | The program that tests a record of what clients sent and got against [the promises](../docs/guarantees.md). |

## Names in the code

Some names stand for different things in different crates.

| Name | Where | What it is |
|---|---|---|
| `Footprint` | `executor` | A run's read set. |
| `Journal` | `executor` | The runs that have finished and not committed. |
| `Rota` | `executor/rota.rs` | The run queue of a lane's spaces. |
| `Stint` | `executor/rota.rs` | A space's time slice on its lane. |
| `Cadence` | `node/cores/tick.rs` | When a lane rests, works and hands in its writes. |
| `Appetite` | `executor/rota.rs` | A moving average of a space's run time. |
| `RowPlace` | `model/space/outbox.rs` | An outbox row's number, with the leadership that gave it. |
| `TakenTurn` | `store/shard/waiting/turns.rs` | A short lock against direct writes, for a wave that keeps losing to them. The holder's side is `TurnState`. |
| `Turn` | `sandbox/compile/worker.rs` | A permit, as of a semaphore. |
| `WriteBarrier` | `store/shard/waiting/write_barrier.rs` | Where an admitted write waits, for a `Reason`: a backup's cut, a turn, or alternation. |
| `Barrier` | `store/format/header.rs` | The stored state that keeps changes which skip triggers apart from those that fire them. |
| `PartyLine` | `store/shard/waiting/alternation.rs` | The order in which those two kinds of change and handlers go next. |
| `SpaceQueue` | `store/admission/queue.rs` | One space's calls that wait for admission. |
| `HotPart`, `ColdParts` | `store/format/` | What an ordinary event changes in a space's [header](stored-rows.md#the-header), and the rest. |
| `HttpSlot` | `store/places.rs` | The right to have one outbound request in flight. |
| `BatchId` | `replica/marker.rs` | One batch of log writes, of one start of a store. |
| `Mark` | `model/space/outbox.rs` | A delivery mark. |
| | `model/seams/mark.rs` | A [coverage point](simulator-rules.md#marks) on a rare branch. |
| `TickSizer` | `node/cores/tick.rs` | The least time between two ticks. |
| | `model/seams/storage.rs` | A stretch of the age clock. |
| `Pace` | `replica/pace.rs` | The rate limit on taking in new copies. |
| `Leisure` | `replica/disk/leisure.rs` | The throttle on write-back and compaction. |
| `Machine` | `sandbox/machine/` | A WebAssembly instance of the JavaScript engine. |
| `Letter` | `model/space/outbox.rs` | An event on its way to a stream. |
| `Atlas` | `control/atlas.rs` | The map, with the version at which each entry last changed. |
| `Roll` | `control/roll.rs` | The controller's view of which nodes are up. |
| `Foreman` | `control/foreman.rs` | The reconciler that takes a store's groups to the state that the controller has ordered. |
| `Badge` | `control/badge.rs` | The cluster's id and its fences, as shown in a handshake. |

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Architecture**

Data is divided into **spaces**, each with its own order of events and its own transactions. Spaces are hashed into **shards**, and each shard is a Raft group with three copies. A shard's leader gives one executor a **lease** to run each space. A node of both roles keeps its leases, unless it is saturated and a separate executor has room. Within a node, each space belongs to one thread, its **lane**. A node of both roles has as many lanes as cores.

**Architecture: the path of an event**

| Step | Start reading at | What happens |
|---|---|---|
| 5. Derive | `executor/graph/marks.rs` | Indexes and derived values take in the changes. Costly ones follow later. |
| 7. Judge | `store/rules/events/wave.rs` | The leader accepts the wave if the lease still holds and nothing that it read has changed. Otherwise its events run again. The next wave can follow at once. |

Each change that a leader makes to a space is a **rule**, which takes effect whole or not at all. `store/shard/spaces/editing.rs` runs it and passes on what follows. A rule belongs to one part, such as the queue or the outbox. `store/rules/edit/parts.rs` lists what each part may change and call, and the compiler enforces that.

When leader and executor share a node, steps 2 to 7 are [plain calls on one lane](one-edit.md), for a few spaces at a time. A slow handler does not hold up the commit: its event's acceptance then commits first, and its wave later.

A space has one lane, but three kinds of work leave it, as **errands** that read a snapshot on other threads: the building of indexes, the watched queries of a space that has many, and the [first runs of cold handlers](scouts.md). The lane takes a result only if what it read is unchanged.

A commit costs one sync and one write to each peer, whatever it carries. So an idle node commits at once, and a busy one [gathers writes](tick.md) for up to 15 ms, or longer while commits are late anyway. Effects and watch updates for other nodes then [gather](costs-follow-load.md) for up to 8 ms more, so a node's writes do not grow with the cluster.

A lane runs what it accepts, however late it is. Work that it cannot do yet waits before its acceptance, in [one fair queue](one-window.md), where it can still be [refused](../docs/limits.md#overload).

**Architecture: crates**

Within `executor`, a space consists of [parts](executor-parts.md) that own their state, in layers that its `lib.rs` lists. The files in `executor/space/` are the steps that join them.

**Glossary: data and programs**

| Term | Meaning |
|---|---|
| [Tenant](../docs/spaces.md#tenants) | Whoever has a space's name between two deletions. |
| Direct write | A client's write of documents, with no handler. |

**Glossary: the cluster**

| Term | Meaning |
|---|---|
| Seed | A node through which others join. In `tidewell-lab`, the number that fixes random choices. |
| Shard | A share of the spaces, kept by one Raft group. |
| Copy | One store's replica of a shard. It is a **voter** while it counts towards a majority. |
| Control group | The Raft group that keeps the **map** of nodes and shards. Its leader is the **controller**. |
| Lane | A thread that leads and runs some of a node's spaces. |
| [Fence](../docs/recovery.md#a-lost-majority) | The record that the cluster has gone on without a store, which keeps its old data from serving. |
| Era | A shard's time from one restore, recovery or loss of all power to the next. Its spaces' seqs leap ahead when one begins. |
