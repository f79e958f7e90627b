# Many Raft groups on one thread

## The problem

One store thread must carry about 100,000 requests a second over its groups, while hundreds of other groups
sit idle. An average space sees three events a second, so nothing batches by itself. And the whole of it has
to run unchanged in a deterministic simulator.

raft-rs was chosen on throw-away trials made before the first line: with 256 groups it made 238,000 proposals
a second against openraft's 14,000 to 24,000, and 1,000 idle groups cost it 0.035 cores against 0.7.

## Decisions

Only the chosen options were built. The others were reasoned about.

**`Raft`, not `RawNode`, and none of its ticks.** The library decides votes, appends and commits. The core
takes entries and messages straight from its state machine, and runs its own timers in milliseconds.

- raft-rs draws election timeouts from the thread's generator, which would end determinism.
- A recovering copy appends and applies without being in Raft. With `Ready` there would be two paths to the
  log and the engine; now there is one.
- Changes of members are ordinary entries in our encoding, so protobuf parses nothing. The price is that the
  core must itself refuse to campaign while a committed change is unapplied.
- `batch_append` is off. A flush makes one entry, so there is nothing to merge.

**One layer of pending writes for each entry.** A single map of pending writes would be searched three times
for each row: to write it, to encode it, and to drop it when applied. With layers a row costs one insertion
into a small index of the entry, and applying drops the layer whole. Reads pay for every layer, so after 16 entries in flight
further flushes merge. That also makes batches grow when the disk or the network is slow.

**A commit confirms leadership.** A held item needs proof that no other leader had started. Any entry appended
after the hold gives that proof by committing, so a flush with a write sends nothing extra. A flush with only
reads sends one round of heartbeats. A lease would save that round trip, but rests on clocks.

**Any two syncs commit, the leader's or not.** At first a leader applied only what it had synced itself, so that
the engine was never ahead of the log. On separate machines, one disk held to 30 operations a second then raised
the median wait to 2 to 5 s. Restarts had to cope with an engine ahead of its log anyway, since a damaged end of
the log is cut off. So a leader now applies what its followers have committed, up to 64 MiB ahead of its disk;
only a new layout waits. That run was not repeated. On one busy machine, in the dev profile, `strace` added 400
ms to each sync of one store's log for 10 s, at 500 events a second. No second's median wait passed 29 ms, and
the longest wait of the run was 125 ms.

It still reads from that disk, so it also hands over, after ten heartbeats at which its sync was a whole beat
behind the commit. Each beat at which the followers were as slow takes three off that count. Without that
credit, three equally slow disks (syncs of up to 1.5 s) changed leader four times in two simulated minutes; with
it, the test allows once. The slow node then declines leadership for 30 s, or the planner would hand it straight
back.

**Idle groups go quiet.** Followers stop expecting heartbeats first, then the leader stops sending them. A
nine-byte envelope between each pair of nodes stands in for them all. A node's silence, a new boot id or any
work wakes the groups concerned. A quiet group also wakes every 30 to 45 s, because a removed copy may have
missed the only message that said so.

**The core's clock stops with the process.** One tick counts for at most 200 ms. A node that was paused or
starved does not conclude that everyone else fell silent.

**The log is cut by flushes, not by sizes.** Each flush of the engine leaves a checkpoint in every group. A
group keeps one flush's worth behind the newest, eight for a lagging member, and 32 while a copy is catching
up from it, or more while that is smaller than the group's state ([why](simulator.md)). Nothing has to know the size of an entry on disk, and a restart reads only unapplied entries.

**Snapshots are pulled.** The receiver asks for one checksummed chunk at a time, from a view that the source
holds open. That is all the flow control, and the source need not be the leader, which
[recovery](recovery.md) requires. It limits a transfer to 256 KiB a round trip: plenty in one data centre,
about 5 MB/s at 50 ms. Chunks go straight into the tables. Staging them would keep the old state until the
end, but write gigabytes twice.

## Figures

`cargo run --release -p tidewell-replica --example core_cost` runs three copies on one thread with an engine
that keeps nothing. An item reads one row, writes three of 200 bytes, and is held. These are ranges of thread
CPU time over three runs, on a 32-core virtual machine under a load average above 100, built at opt-level 3
without link-time optimisation.

| Groups | Items a flush | For each item, all three copies |
|---|---|---|
| 1 | 1 | 5.3–5.8 µs |
| 2 | 16 | 1.0–1.3 µs |
| 2 | 128 | 0.8–1.0 µs |
| 16 | 128 | 1.2–1.4 µs |

1,000 idle groups, ticked every 10 ms, cost 0.05–0.07% of a core on each node.

In simulated time, with 10 ms for each message and each sync, another node serves 1.01 s after a leader's
death at the median, 1.29 s at the 90th percentile and 1.97 s at worst, over 200 seeds.

## What went wrong

- A split vote was retried after 300 to 450 ms. That range is too narrow: the worst failover took 2.4 s. It is
  now 150 to 600 ms, and grows with each attempt so that slow disks can still elect.
- A copy whose log was not yet synced skipped its turn to campaign and waited for the next. The upper half of
  a split went unserved for 280 ms of simulated time. It now campaigns as soon as the sync ends.
- Nodes that were all shutting down could hand leadership to each other without end. Replies to heartbeats
  now say that a node is leaving.
- "One entry for each flush" had no upper bound. A burst of large waves could make an entry that no message
  can carry. An entry now ends between two requests once it has 2 MiB.

## The rules in 0.4.0

### What a group survives

Any number of crashes, pauses and partitions, and **one** copy at a time whose disk comes back empty, old or
damaged. Its former members never form a second group, whatever time a disk is restored to.

A group with one voter has no protection against an old or lost disk. Neither has a disk that is restored to a
time when its group had one voter.

### When a store has caught up

An old disk looks like a sound one. So after every start a store's `/readyz` answers 503 until it has

1. saved a map that is at least as new as the control group's was at some moment after that start, and
2. recovered every copy that this map gives it.

Its fault ends there, and no waiting time is involved. The map holds every group's generation, and a store tells it to
any copy that is recovering, which then waits to be shown that generation. A store that restarts while the control
group is down serves as usual, but is not ready.

### The proof of a current disk

| Part | Where | It rules out |
|---|---|---|
| A **stamp**: the start's boot id, the batch's number, and a digest of every group's term, vote and last index | At the end of each batch of the log | A log of which only some files are old or cut short |
| The **marker**: the boot id and number of the last synced stamp, set before anything that rests on it leaves | Shared memory, under the kernel's boot id | A restored disk |
| A **ticket**: the start in which a copy last asked all voters, who synced it before they answered | The log of each of them | A disk that was left behind, with its marker, when the store moved to another machine |

A copy rejoins as in plain Raft if the log has reached the marker, and a majority, of any later members too, knows of no later ticket.
A copy that had yet to recover from an earlier start has no proof.

### Only a store's latest start counts

A stalled store may be started again elsewhere, and then wake. So each start has a **number**: one more than the last on its
disk, or the time of day on an empty one. Every message between copies carries it.

| Who | Does |
|---|---|
| Every store | Syncs the highest number that it has heard of another before it answers that one, and drops the messages of all its other starts. It tells recovering copies and learners of those numbers, and no learner is promoted before it has synced them. |
| A process that is refused for the start that replaced it | Exits with an error. Its next start counts as an old disk. |
| A new start whose number is too low | Takes a higher one, and recovers all its copies from all other voters. If the other start is still running, it exits instead. |
| The controller | Ignores the reports of a start while one with a higher number is up. |

So no clock has to be right. Each message also says how far its sender has heard the receiver's log to be synced. A process that hears of more than it
has written was rolled back with its machine's memory, and exits.

### What happens when

| Event | What the group does |
|---|---|
| The leader's process ends | Its machine refuses the next connection, and another voter campaigns within 0.3 s. |
| The leader falls silent, or its machine dies | The other voters campaign in turns: the first after 0.9 s, and each further one 0.15 s later. |
| A link takes seconds for a large entry | Its bytes count as heartbeats, so all groups on that link wait for it. |
| The leader hears no majority, or its disk is stuck, for 1.8 s | It steps down. |
| Both followers are well | The one that is further behind gets its entries up to 20 ms later, or up to 100 ms if it lags, several at a time. If a disk that commits need stalls, one write waits that long. |
| The leader's disk is slow | Two followers' syncs commit a write without it. After about a second of lagging behind them it hands over, and its node is handed no leadership for 30 s. Disks that are all slow cause no handover. |
| A node's process restarts, and its disk is [proved current](replication.md#the-proof-of-a-current-disk) | Its copies rejoin once a majority has answered. |
| A node starts in any other way | Its copies stay out of their groups until **all** other voters have answered, and they have caught up with the best log. No leader is needed. |
| A majority starts in such a way | They also [wait to know of every layout](../docs/operations.md#what-a-restart-waits-for) that any store has, and go on in a new era. A learner that has applied entries which they lack starts afresh. |
| A store finishes no sync for 4.5 s | It falls silent, and its `/readyz` answers 503, until one ends. |
| A voter is silent for 8 s | It becomes a learner, unless fewer than two voters would be left. The others can then restart without it. It is promoted when it has caught up. A voter that has forgotten nothing and is fetching what it lacks does not count as silent, unless the quorum would be smaller without it. |
| A node starts without that proof while another voter is down and not yet demoted | The group waits for that voter, or for [the operator's word](../docs/recovery.md#a-store-that-stays-away). |
| A copy is added | It is a learner until it has caught up and the map names it. |
| A copy is further behind than the log reaches, or is empty | It pulls a snapshot. One that has been running all along does not wait for a silent voter. A node sends at most four at a time, and 64 MiB/s in all. Each request is for 256 KiB, or up to 2 MiB where round trips are long. The log is kept meanwhile, and [the pace](repair-under-load.md#the-pace-in-040) follows how much of it is needed. |
| A read from a copy fails | It hands over leadership, and is replaced from a copy that has proved readable throughout. Until then it is kept and serves what it can. It stays a voter, so if another fails meanwhile, the group goes on once the repair has ended. A group of two needs a third copy first. |
| A copy is removed | It deletes its rows once it has seen the committed change, and a newer copy. Silence or a map never makes it. |
| A copy has missed a split, and is to be removed or needs a snapshot | It keeps its rows until a running store has shown a copy of each shard that split off from them. That shard needs no leader. Meanwhile the copy stays out of its group, and its store is not ready. |
| A majority of the voters is gone or has empty disks | The group waits. [`cluster recover`](../docs/recovery.md#a-lost-majority) halts the survivors and makes one of them the only voter, with the best of their logs; writes that only the lost copies had are gone. |
| No copy is left | The group waits. On [`cluster give-up`](../docs/recovery.md#giving-a-shard-up), the map names one store as its only voter. That saves the fences and begins empty, with a generation, term and index of n × (2^48 + 2^32). n is 16, or four more than the shard's takeovers if that is more. Each unwritten name then has the tenant n × 2^44, from which new pairs of spaces number their effects too. |
| `cluster init` founds a cluster | Each group starts once all of its founders have heard from each other. |

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Architecture: replication**

Only a shard's leader runs its rules. Followers apply the resulting bytes, which hold each written document whole and [compressed](packed-entries.md). A commit needs one of the two followers, so the other gets its entries in batches, up to 100 ms later.

Plain Raft trusts each disk to remember what it synced. tidewell also survives one copy at a time whose disk comes back empty, old or damaged: a restarted copy votes only once it has [proved its disk current](../docs/operations.md#what-a-restart-waits-for), or has caught up with all other voters. A copy that is silent for 8 s loses its vote, so that the other two can restart without it. It gets the vote back as soon as it [answers again](../docs/placement.md#copies).

An election begins 0.3 s after the leader's process ends, or 0.9 s after its machine falls silent. If its disk is slow, the two followers commit, and one soon takes over. [The journal](replication.md#the-rules-in-040) has the full rules.
