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
