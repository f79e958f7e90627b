# A repair under load

## The problem

After [a death at 20,000 events a second](failover.md#a-death-at-20000-a-second), the p99 was normal within 5 s. Between 17 and 33 s later it began to
swing up to 170 ms, and three copies were not back after 90 s. Slowing the copy had bought neither. The suspects were the copying, the compaction
that it causes, and three stores each applying every write. **The main cause was none of them.**

## Method

`tidewell --doc-scale 0.05` at 20,000 a second on four stores, three executors and 12 cores. Beside each second's p99 we laid each thread's
CPU time and wait for a core, and the disk's counters. Some runs also logged every sync over 10 ms and every round of a store's thread over 12.

The first runs shared their machine and disk with builds, which made the same code take 38 or 53% of a core. They serve only to show what coincides with what.
The table of paces is from an idle machine.

## The log copied itself

The worst seconds, 300 to 1,500 ms, came in three groups. In each, and at no other time, the thread that purges the log was busy and the disk read up to 1.4 GB a second.
The first group began 31 s after the death: nine flushes.

A leader keeps its log for a copy that is being made, so the oldest files cannot go. raft-engine takes that for a user who has forgotten to cut. At the tenth
purge in a row it copies the whole kept log into other files, at full speed, and then does so again. We purged at every flush. **A slower repair keeps the log for longer,
so the pace that was meant to spare events had made this certain.**

| Option | |
|---|---|
| Raise the size at which purging begins | Not built. No file is freed below it, so every store would hold gigabytes for ever. |
| Purge without copying, through the library's internals | Not built. That call skips the step that keeps a cleared group's tombstone. |
| Purge only when most of the files' bytes are dead | Not built. With two of six groups kept they are, and the tenth purge still copies. |
| After a purge that a large log was in the way of, wait until the files have grown by a third, or that log is half cut | **Built.** Ten purges then take the files from 0.5 to nearly 7 GiB, and a log that only trails is never old enough. |

A first version purged again as soon as *any* group that had been in the way was cut. The copying came back at the same second; we suppose that a small
group, cut at each flush, set it off. The rule now weighs the logs that are still there. A small log that is never cut is copied as before, since that is cheap.

The price is disk: a store's log reached 2.8 GiB in a repair of 90 s.

## Deleting gigabytes at once

[Compactions](write-back.md#the-bad-seconds) and the end of a repair both free gigabytes, and on a disk that discards, syncs wait behind that. Neither library's Rust
interface can pace it. So a thread holds each large file open, and shortens it once it has lost its name. Three writers synced every 2 ms while eight files of 96 MiB went, twice:

| | Syncs' p99, ms | Longest | Time in syncs over 5 ms, for each writer |
|---|---|---|---|
| Nothing is deleted | 1.0, 0.6 | 4.6, 4.2 | 0, 0 |
| Deleted at once | 4.6, 3.2 | 7.6, 22 | 36, 55 |
| 4 MiB every 15 ms | 1.7, 2.1 | 6.7, 5.3 | 10, 4 |
| 1 MiB every 4 ms | 1.2, 1.4 | 2.4, 4.5 | 0, 0 |

It takes 2 MiB every 4 ms, and stops resting when 4 GiB wait. It syncs the folder first: after a power loss, an old log file that had its name back but not its
end would pass for damage, on every copy at once. Its effect on a cluster was not measured alone, and slow syncs still gather in seconds that discard 500 MB or more.

## The pace

With both changes, on an idle machine. Each line is one run, taken in the order 16, 32, 64, 32, 16, 32. Times without a unit are in ms.

| Least pace, MiB/s | p99 before | Worst second, from 10 s after the death | Seconds over 50 ms, of about 80 | Three copies after |
|---|---|---|---|---|
| 16 | about 35 | 259 | 26 | over 90 s |
| 16 | about 28 | 68 | 2 | over 90 s |
| **32** | 28 | 116 | 8 | 87 s |
| **32** | 27 | 64 | 2 | 57 s |
| **32** | 36 | 55 | 1 | 59 s |
| 64 | 44 | 121 | 21 | 50 s |

The slowest pace is not the gentlest. All that a shard writes during its snapshot must be fetched afterwards, so half the pace is much more than twice the time,
and more compactions fall into it. The 116 ms was one second in which a leadership moved.

## Reading the log on the store's thread

In those runs most of the slow seconds were in the catching up, with a store's thread at 85 to 94%. raft-engine reads and checksums a whole batch to get one entry, and a batch holds the
entries of all six or eight groups. By arithmetic, a source with two copies to serve read several hundred MB a second on the thread that orders its commits.
The thread that reads snapshots now does that too. The group checks afterwards that its log was neither cut nor begun anew, and otherwise reads again itself.

Reading ahead inside the log's own type was not built: it cannot know which entries may still be replaced.

Three deaths with that change, on another host, had worst seconds of 250, 121 and 89 ms, and three copies after 72, 80 and 64 s. A run without any fault had 145 there, and the
first death's host was disturbed. **So the change's gain is not shown, and the target is still missed by its own rule**, which that control fails too.

A learner fetches one chunk for each of its own syncs. One seed in 43,443, with chunks of 4 KiB and syncs of up to 100 ms, had it lose ground for a hundred seconds before appends took over.
The rule that each stretch must be shorter than the last had not counted the first. It does now, and a stretch is given up once the lag has grown by a quarter.

## Calls that waited at a dead node

Five seconds after one death, a leadership moved, and that second's p99 was 544 ms. Stopping one of three stores reproduced it: its own hand-overs cost at most 79 ms, and one four seconds later 468.

While nobody leads, a caller asks the copies in turn, and then sends *everything* to the next. If that is the dead one, nothing answers, so nothing brings the news, until the
link is reported down again or the map arrives. Now a node whose link broke gets one call in 50 ms until it answers, and the rest go to the other copies. In the caller's tests, a hand-over of 20 ms beside a
dead copy costs under 30 ms, against 701.

**The first version could lose a space for as long as the node stayed dead.** A lone call waits 60 to 100 ms between attempts, so each of its attempts was the one that went to the dead node.
Our tests posted every millisecond, which hid that, and so did 400 seeds. A review found it, and then 13 of 5,450 seeds. A call now never tries such a node twice in a row.

We had also expected it to shorten the second of the death itself. That p99 stayed at 500 to 550 ms; we did not trace it.

## Wrong guesses

- That the copying was the cost. At 16 MiB/s it adds about 5% to a store's thread, and its seconds were mostly quiet.
- That no pace could help, because three stores do the work of four. With three copies back, the p99 is 25 to 35 ms again.
- That the store's thread had a large part left to trim. RocksDB's look-ups are 15% of it and indexing the buffer 12%, and nothing else is above 5. Neither was changed.

## What is left

- A leadership that moves costs one slow second at this load. The new leader reads all its spaces' headers in one round of 15 to 20 ms, and then starts with cold caches.
- When all three stores compact at once they take over two cores, and the p99 reaches 55 ms or more. A cluster without a fault has slow seconds too.

## The pace in 0.4.0

A store takes in new copies as fast as its `raft` thread can spare, so a repair at peak load is slower than at rest.
A copy that is still a voter, as after a short restart, is not held back.

| When | A store takes in |
|---|---|
| Its `raft` thread is at most 30% busy | 128 MiB/s |
| It is at least 60% busy | 32 MiB/s. While a copy catches up, what its shard writes meanwhile comes on top. |
| The copy needs half of the log that its leader can keep | 128 MiB/s again |
| It needs two thirds | The same, and the shard takes posts and direct writes at half the copy's speed. The rest wait, or get 429. |

The leader keeps 32 flushes of log for a copy, or four times the shard's size if that is more. That takes [disk](state-engine.md#the-logs-size-in-040).
At the least pace, each GiB that a store takes over needs about a minute, snapshot and log together.
