# Waiting for oneself

## The problem

At the full size on nine machines, a35585d0 had one copy begin its snapshot eleven times in eight minutes. Its disk was sound: write-back waited 4.5 to 27 s for compactions, and the protocol's timers took each wait for a failure.

| The wait | Was taken for |
|---|---|
| The Raft thread blocked in the engine's `write` | A silent node, which was demoted after 8 s |
| A full engine, for 4.5 s | A stuck one. The store gave all its shards away, often to the next that would stall. |
| A copy that asked for no chunk | A stalled source. The next attempt dropped all rows, and writing them again brought the next wait. |
| A backlog's claim on the disk | A full disk |

A scale model loads 700 MB into three stores. One has a disk of 1.7 GB, and its compactions are held to 15 MB/s.

## What was built

- **The engine never waits in `write`.** The core bounds its memory. Followers stop applying first, and leaders only when all of it is used. The control group and a handover's last entries always go in.
- **A copy that waits for its own engine, flush or room** stops its timer and sends `KeepLog`, which now also keeps the source's view. The message is the old one, so nothing needed a new version. The others pay for the wait with their log, so it ends once the disk has stood still, or had no room, for 30 s.
- **Stuck means no progress.** The engine counts the stints of its background work. A leader hands over if that count stands still for 4.5 s, or if it has taken no new work for 30 s.
- **Writes slow down gradually.** A backlog shrinks only when a compaction ends. So writes get the pace at which the room that is left would last as long again as the backlog has. With 1 GB of room, a writer of 100 MB/s loses nothing for four seconds, and still gets something in each of thirty. A fixed horizon was rejected on paper: what suits 24 GB would slow a disk of 50 MB whose compactions take milliseconds.
- **The room leaves out what will pass:** the part of the claim beyond three tenths of the free disk while a compaction is due, and what running compactions have written already, which had counted both as used and as claimed. Write-back still waits at a third. Waiting at five twelfths or a half would leave more room to slow down in, but the claim jumps by up to 15% of the free disk when a level is added, and then passed one half.
- **All voters keep their log for all members,** for up to 32 flushes while each has been heard within two minutes.
- **A third voter gets its vote as soon as it answers.** The model in `tests/votes.rs` had always let a leader propose that at any moment, and finds no loss. A new test there shows that the two then outlast their partner.
- **The leader reports how long a copy has been stuck.** Requests count as progress only in an attempt that has outlasted two timeouts, and only for the first four such attempts.

## Results

All runs shared their machine and its disk with builds. The new code is a test build, from before the last changes to imports and to the claim.

| The scale model | Restarts of the snapshot | Whole after the load's end |
|---|---|---|
| a35585d0, two runs | 12, 11 | Not within 225 s |
| Now, three runs | 0, 0, 0 | 60, 72, 60 s |

The longer log alone explains that: the slow copy needed no snapshot. So only the simulations cover a long wait within a snapshot: that of one group, and `an_emptied_store_fetches_its_rows_once_…` for a whole cluster. The latter fails if a copy's wait for its engine is not excused.

| One run each | a35585d0 | Now |
|---|---|---|
| One of three stores is killed for 40 s, at 2,500 events a second and 64 MiB of memory | 4 snapshots; whole 15 s after its start | None; 10 s |
| 1.2 million documents are loaded onto disks of 1.8 GB | Nearly full twice; no new leader | Never; no new leader |

Both returns refused posts, on a machine with a load average above 300. The full size was not run, nor a disk that is 75% full under the peak load.

## Background work gives way

`SCHED_IDLE` had cut the share of events over 50 ms from 7.7% to 0.8% in an earlier measurement. But a thread cannot leave it without privileges, and may starve while it holds RocksDB's mutex.
So write-back, compaction and imports call `sched_yield` after each 32 KiB, from the loop that already paces them, where they hold no such lock. They stop doing so when they are behind, or have had under a tenth of a core.

A model in C has four threads that want two cores for 73% of the time, beside two that want half a core. The figure is the first four's mean wait for a core, in µs for each burst of about 5.5 ms.

| Background threads | Three runs | Cores that they got |
|---|---|---|
| None | 673, 629, 665 | |
| Niced, as before | 2,314, 2,241, 2,391 | 0.38 |
| `SCHED_IDLE` | 1,072, 1,102, 1,169 | 0.37 |
| **Niced, and yielding every 0.1 ms** | 844, 801, 810 | 0.38 |

Its gain in a cluster was not measured alone.

Each store also begins its first compaction at a random fill of the first level, which shifts all later ones. That makes it chance whether two copies compact together, and does not rule it out. Its gain was not measured.

## Wrong guesses

- That telling followers of a lagging learner was harmless. That message wakes them, so after a leader's last heartbeat they began an election. A lagging voter had always kept its group awake.
- That a longer log changed nothing else. A new copy was taken to need all of it, so the log that was kept for a dead store would have slowed the writers for its replacement at once.
- That followers which pause leave room for leaders. They filled the memory to 95%, and leaders stop at 90%. During a backlog they now stop at 75%.

## A backlog still needs its bytes

At first a backlog's claim was left out of a store's room altogether. In one full run of three, a store that fetched rows then took 50.2 MB of a smaller disk, in the test that no compaction fills it. It passed 24 runs alone.
Fetching leaves only a sliver of the reserve, so it had no slack for that. Fetching now goes by the whole claim again, and for clients' writes a backlog may only borrow the reserve. The cause is from reading, since the failure did not recur.
