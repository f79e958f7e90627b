# Copies as files

## The problem

Moving 2.6 GB to a fourth node had cost a35585d0 84 CPU-seconds, and five bytes written for each. The receiver indexed every row in a write buffer, wrote it uncompressed, read it back, and compacted it through each level.
Its pace went by the Raft thread's busy share alone, and never fell below 32 MiB/s. The source's was fixed.

## The options

| Option | |
|---|---|
| Send the source's own files | Not built. They hold several shards, and the newer rows are in files that span all keys. |
| The source writes files, and sends those | Not built. It would halve the bytes on the link. But it puts the dearest step on the busy end, needs new messages and so two protocols until `finalize`, and has the receiver trust a file that it has not parsed. Its sizes would also mix tenants' data, which [no message may](bugs/compression-leaked-across-spaces.md). |
| **Rows travel as before, and become files as they arrive** | **Built.** No message or stored format changes, so it works beside 0.5.0 from the first day. |

From version 6 the rows travel [packed](packed-entries.md) like an entry's, each value by itself. That takes the link from 1.0 to 0.6 bytes for each, and costs about 1.5 CPU-seconds a gigabyte.

## Getting them to the last level

This section and "The cost" are from before [stacks](stacks.md). Since then an import waits only for the running job, and begins after 2 MiB of a table.

RocksDB adds a file to the last level only if four things hold. Otherwise it goes to the first, and is rewritten at each level.

| Obstacle | Remedy |
|---|---|
| The tombstone that clears the range | Write-back leaves it out if the range has no row. If it has, that range is compacted first. |
| A file of the last level with keys on both sides of the range, which is the rule | It is cut there. The C interface cuts only by a fixed prefix, and two bytes would make up to 256 files of each small table. So 70 lines of C++ cut at given keys. |
| A running compaction of the first level, which spans all keys | No new one begins until the files are in, and the running one stops resting. |
| A file that is hidden from older snapshots is rewritten once those have gone | The files are hidden only if a snapshot from before the clearing is still open. |

A table with less than half a file is not worth a cut, and goes wherever it fits.

**The first version imported every table, and flushed three times.** With 24 small shards that put about seven files a copy into the first level, whose sixteenth starts a compaction of the whole next one. So each table's first 32 MiB are now written like other rows, and a small shard takes the old path. The cause was inferred from the threads' CPU time and the code.

## Why it is safe

The rows arrive under a record that calls the copy partial, after the clearing is durable, and before the record that calls it whole. Any other record of the group calls the import off, and write-back waits for one that is being added.
The list of periods is durable before any row of a new period, or a later clearing would miss those. A failed import is followed by a snapshot that is written row by row, as are all on a store with a bad file.

The engine in memory imports too, so every storm and seed runs this protocol, and the storms fail a quarter of imports half-way. `own_waits.rs` crashes either end, splits and removes at each of 40 moments. `disk_import.rs` covers the real engine.

## The cost

Three nodes of one core hold 1.5 million documents, and a fourth joins at rest. About 1.2 GB of rows move. The new code is a test build, which needs about 1.6 times the CPU of a release build for events.

| | CPU-seconds, all nodes | Of the receiver | MB written, all nodes | By the receiver |
|---|---|---|---|---|
| a35585d0, two runs | 46, 43 | 7.1, 9.9 | 7,938, 7,763 | 1,347, 2,525 |
| The first version, one run | 30 | 5.3 | 4,648 | 549 |

Each total includes 6 to 8 s of idling. **The targets are missed:** that is about 50 CPU-seconds for 2.6 GB against 20, and four bytes written for each against 1.5. The receiver alone writes its state once.

**With 24 shards a join costs more than before.** The final version's run at this size had not ended after 75 s. With half the data, 18 copies of about 30 MB moved in 38 s, for 46 CPU-seconds and 10.9 GB written, of which 9.2 by the sources. Hardly a row was imported. The sources' time went to compaction, presumably since each dropped copy has all of their first two levels rewritten. Compacting dropped ranges together, once the moves have paused, is the next thing to build.

**The floor.** Each byte is read and decompressed, encrypted, decrypted, checksummed at both ends, and compressed into a block. At 1 to 2 GB/s for the first and the last, and about 1 GB/s for each end of a socket, that is 3 to 4 CPU-seconds a gigabyte, or 8 to 10 for 2.6 GB.

**With stacks,** the sources unlink what they drop. Moving 1.7 GB took 32 CPU-seconds and wrote 2.2 GB to disks, or 1.3 bytes for each. So the second target is met, and the first is not: that is 49 for 2.6 GB.

| CPU-seconds for 2.6 GB | |
|---|---|
| A batch on each source, which was owed anyway | 16 |
| Reading, decompressing and packing | 9 |
| Raft threads: checksums, unpacking, and a minute of idling | 8 |
| Compressing and writing | 6 |
| Links | 4 |
| The rest, mostly idling | 6 |

A large shard now has files of its own, so sending those as they are has become possible. It would save most of the second to fourth rows, and is the next thing to build.

## The pace

One budget covers what a node sends and takes in. It falls to a sixteenth within a second while the lanes or the Raft thread wait 25 ms, and rises again within four.

One of four nodes of one core is killed under load. Each line is one run, on a crowded machine and a shared disk. The builds differ, so the rates do.

| | Events a second | Busy before the repair | Refused in it | Its seconds over 50 ms | Longest wait, ms | Three copies after |
|---|---|---|---|---|---|---|
| a35585d0 | 4,000 | 40% | 0 | 4 of 12 | 294 | 21 s |
| a35585d0 | 7,000 | 54% | 0 | 6 of 19 | 501 | 27 s |
| The first version | 4,400 | 81% | 0 | 18 of 31 | 980 | 40 s |
| The same | 7,000 | 83%, and already overloaded | 7,479 | 32 of 41 | 5,382 | Not within the run |
| The same, with the new planner and 24 shards | 4,000 | 74% | 0 | 24 of 41 | 1,180 | Not within the run |

**No run stayed within the limits, and these show no gain of the pace.** Some seconds at 98% busy had a p99 of 26 ms, and some at 80% had 300 to 400. Some of those came with a change of leader, and the others were not traced. A release build has yet to be compared at one rate.

**On nine machines one copy got only 10 MB of files a second.** It asked for 256 KiB at a time, and a round trip took two or three ticks. Its window grew only when four such copies would not have used the source's budget.
It now grows until one uses half, and a source that has no wait may use all of the 128 MiB/s.

On nodes of one core, the first second of a copy then had a p99 of 120 to 270 ms. A trace of the threads showed none that was blocked for 30 ms, and a fifth of the core going to the copy.
So the thread that reads snapshots now has a lower priority. That gain was not measured.

## Details that the manual leaves out

These held at `fccc41ce`, shortly before 0.6.0.

**Copying a shard**

A store makes a copy of a shard in a repair, when a store joins or retires, and when its own copy is damaged or too far behind. It takes the shard's rows from another copy, and then the log of what was written meanwhile.

**Copying a shard: the pace**

Copying gives way to events at both ends.

| When | A store sends and takes in |
|---|---|
| Its work waits less than 25 ms | Up to 128 MiB/s of rows in all. It starts at a quarter of that, and reaches it within three seconds. |
| Its work waits longer | As little as 8 MiB/s, within a second. |
| The copy still has its vote, or the shard has only one other | At least 64 MiB/s, and other copies wait. |
| The copy needs 18% of the log that may be kept for it | At least 64 MiB/s. |
| It needs half | The same, and the shard takes writes at half the copy's speed. The rest wait, or get 429. |

The log that may be kept is 32 flushes of the state, or four times the shard's size if that is more. A flush follows each 128 to 256 MiB that a store writes, or less with under 512 MiB of `--memory`.

Rows travel compressed. The store writes them as files that no compaction need rewrite. A store that gives a copy up deletes that copy's files, and the rest of its rows go with the next compaction. [The journal](copies-as-files.md) has the measurements.

**Copying a shard: a store that comes back**

The other copies keep their log for a store that has been silent for up to two minutes, so it gets only what it missed. It needs all the rows again if it has missed more than 32 flushes or four times the shard's size, or if the others had less than about 4 GiB of disk to spare.

A copy that has lost its vote gets it back as soon as it answers its leader, before it has caught up. The shard then survives the loss of another store, and waits for the copy to catch up.
