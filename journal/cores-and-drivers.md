# Cores, drivers and the messages between them

The first code written was `crates/model`: every message between gateway, store and executor. These
choices were made by reasoning, before anything could be measured. Where an alternative is named below, it
was not built unless it says so.

## A feed without subscriptions

The store must show an executor every change of a space in order, through lost messages and changes of
leader. The obvious way is a subscription with a resume buffer on the leader. That state dies with the
leader, so there would have to be a second way, from disk, and the second way would be the rarely tested one.

So there is only the second way. The leader pushes each commit once, as `(after, through, items)`, and
remembers nothing. An executor that sees a gap loads the change rows and pending events that it missed, just
as it does when it opens a cold space. The one case that this cannot see is a lost *last* message, so the
leader repeats an empty feed while a space has work and stays quiet. The same nudge doubles as the check that
the holder is making progress.

## Checking reads against change rows, not versions

A wave could carry the version of each document that it read, for the leader to compare. That costs a
point read for each, on the one thread that runs all shards, and the documents of a cold space are on disk:
throw-away trials made before the first line gave 30,000 cold reads a second, against a need of about 60,000
at the target. It also needs a second mechanism for ranges.

But runs in one space are serial, so only a direct write or a deploy can outdate a wave's reads, and those
already leave change rows for the feed. A wave says up to which seq it has seen them, and the leader tests
the few later ones against the read set. Present documents, absences and ranges are one case, and a wave
reads nothing.

## The store makes all that follows from a commit

Triggers, replies, bounces and timers could be made by the executor and sent in the wave. Triggers decided
it. `onChange` needs the value before a write, which for a blind write the executor would have to load, and
a direct write would need a second path through the executor. In the store both kinds of write pass one
function, and "exactly once" is the atomicity of the write itself. The price is a blocking read on the
leader for each document under a trigger's prefix.

## A paused run is a value

`Runner::start` returns `Blocked(run)` when the host cannot answer. The executor can resume it, or drop
it. This one shape serves the load gate, preemption, withdrawal after a conflict, and reading a dirty
derived value without recursion: the reader is paused while the scheduler runs the derived value as a run of
its own.

## Spaces are hashed to threads

A shared pool with work stealing balances better, but needs a lock or a hand-over for each space's state
and for the cache's budget. With Zipf 0.99 over 9,000 spaces the busiest has a tenth of the events, which at
25,000 a second is a fraction of one core, so a fixed hash should do.

## Founding without a flag

`cluster.json` promises that a node's command starts it again even on an emptied folder. So the command
that founded the cluster is later run on an empty disk, and a `--bootstrap` flag would found a second cluster
under the same secret. A founder therefore asks every other seed first, and founds only if none knows a map.
Founders that come late see the first map and create their groups in the first state; if such a node had in
truth been wiped, it looks like an old disk, which recovery covers. A lone founder has nobody to ask, so its
cluster may never grow: a wiped lone founder of a grown cluster would be the second cluster again.

## The threads in 0.4.0

Since 0.6.0, `sockets` is two kinds of thread: [`clients` and `links`](costs-follow-load.md).

Spaces share no row, so lanes need no order among them. A node of both roles has one for each core, an executor alone one for two cores, and a store alone one for four.

| Thread | On | Job |
|---|---|---|
| `sockets` | every node | HTTP, TLS between nodes, membership. |
| `watchers` | every node | Writes updates to watchers, for one space after another in turns. The first also takes in pushes and keeps subscriptions going, and calls the others when updates pile up. A connection that waits for them still gets its answers from `sockets`. |
| `lane-N` | every node | The leader's rules, a scheduler and a sandbox runner, for the spaces that hash to it. It also indexes their applied rows in the write buffer, whoever leads them. |
| `errands` | executors | As many as lanes. They run the functions of the indexes that are being built, and make their rows. No space gets all of them. |
| `queries` | executors | As many again, shared alike. They run the watched queries of spaces that have many, on snapshots. |
| `scouts` | executors | As many again, at low priority. They make the [first runs of cold handlers](scouts.md). |
| `raft` | stores | The node's Raft groups, its tick and its output gate, and the controller. It deals committed entries' rows out to the lanes. |
| `log` | stores | Writes the log, with one fsync for all that has gathered. |
| `reader` | stores | Answers reads and loads from snapshots. A lane answers its own small loads while nine in ten of those do not wait for the disk. |
| `warmer` | stores | One for two lanes, at a lower priority. Before a [planned move](warm-moves.md#the-rules-in-040) they read a shard's busy rows and compile its code (`node/cores/succession/`). They keep no value, so none can be stale. |
| `snapshots` | stores | Reads the rows and old entries that a new copy asks for. |
| `scrub` | stores | Reads the whole log and state once a day, to [find damage](../docs/data-folder.md#the-scrub). |
| `state-write` | stores | Turns each full write buffer into one RocksDB file. Like compaction, it runs at a lower priority, and rests between stints. Together they take a little more CPU time than they have needed on average, and more only once they fall behind (`replica/disk/leisure.rs`). |
| `state-sweep` | stores | Frees the write buffers that RocksDB has taken. |
| `resolver` | stores | One for each name that programs' requests are looking up. |
| `state-compact` | stores | Compacts the rows of spaces that have been emptied. |
| `log-purge`, `reclaim` | stores | Free the log's old files, and give deleted files' space back [a little at a time](../docs/limits.md#disk). |
| `allowance` | every node | Gives memory back while the node holds [too much](../docs/limits.md#memory). |
| `sandbox-ticker` | every node | Ends the time slices of long runs, and sleeps while nothing runs. |

Each takes everything in its inbox at once. An idle `raft` thread wakes for each heartbeat, and an idle lane twice a second.

Each message has a label that says which thread it is for. `sockets` passes its bytes on, and that thread decodes them.
Messages within a node are never encoded.
