# Stacks

## The problem

Each new file spans all keys. So RocksDB's leveled compaction merged the whole first level with the whole next one, and five faults followed from that one large job.

| Fault | Seen as |
|---|---|
| It needs its size in free disk | A store held back up to 10 GB of 24, and writes stalled with half of the disk free. |
| Dropping a copy ran it | One join wrote 10.9 GB to move 0.57 GB. |
| A backlog shrinks only when it ends | Engines stalled for up to 27 s in a load. |
| All copies reach it together | Bursts at the same moments. |
| Keys and outcomes share files with documents | Compaction cost 25 µs an event, and 46 at the full size. |

## The options

Only the last was built.

| Option | |
|---|---|
| Tune the levels, and put a dropped copy's compaction off | Ends the second fault alone. The claim can only be guessed, since RocksDB chooses the jobs. |
| Write each buffer as one file for each range of keys | A scan opens every file of the first level, and there would be hundreds. |
| The same with 64 levels, so that those files sink | The release before cannot open such a state, so nobody could go back. |
| Universal compaction | [Tried before](full-size.md#compaction): it rewrites everything at once at times. |
| **Choose the jobs ourselves, in the seven levels that there are** | The files stay RocksDB's own, and both releases open each other's. |

## How it works

`disk/rocks/plan.rs` is a function from the list of files to jobs.

1. About 16 new files are a **batch**. It is merged with nothing else, compressed, and cut by table, by shard and by stack.
2. A **stack** is a set of files that overlap only each other, about 64 to 250 MB. Its part of the batch moves down onto it without being rewritten.
3. A stack has room for five runs. When it is full, or [sooner](even-merges.md), the newest two are merged, and further ones while each is not much larger than those so far.
4. A stack is merged whole if it has a deleted range or many deletions, if the disk cannot spare its outdated rows, or if it has keys of a period that has ended.
5. A stack that is too large, as in a state that RocksDB has compacted, is first split in place.

A dropped copy's files are unlinked once no older snapshot lives. That is safe only while its tombstone is still in the first level, since all below is then older. Otherwise rule 4 takes it.

**Which runs to merge.** A model of 60 stacks gave these rewrites of a byte, after the batch's own. "Much larger" is a factor times the fifth root of the stack's size in batches.

| Factor | After 15 batches | 50 | 150 | 500 |
|---|---|---|---|---|
| 0.3 | 1.2 | 2.2 | 3.6 | 5.7 |
| **0.5** | 1.1 | 2.1 | 3.5 | 5.2 |
| 1 | 1.2 | 2.7 | 4.3 | 6.7 |

**Taking turns.** Copies do not take turns. At first each store drew the size of each batch, and each stack the depth of each merge. That kept nothing apart, since all stacks still filled in the same batch. Merges are now [spread by a forecast](even-merges.md).

**Threads.** One does all while it keeps up. While it is behind, up to half of the cores share a batch, or take stacks side by side.

## The roofline

For three copies, in µs an event. About 5 rows and 1 KB of an event reach a new file. A profile gave 2 µs for each KB that LZ4 compresses. The other floors are estimates.

| Term | Floor | Why |
|---|---|---|
| Write-back | 6 | Sorting, one copy into a block and one into the kernel. The file is no longer read back, which had cost 2.4. |
| The batch | 9 | 0.3 for each row that is merged, and LZ4 for the three quarters that are left. |
| Later merges | 7 for each rewrite | One or two in the first hour, and five in a day. |

So compaction cannot go far below 16 to 23 while a shard's three copies each do it. A larger gain needs [followers that take files](followers-apply.md).
Buffers do not grow with `--memory`: a restart replays all that is in them, which already takes 4 s for 192 MiB.

## Measured

All on a shared machine at load averages of 60 to 100, in builds without LTO, once each. Bytes are those that the processes wrote to files and sockets, and the data was in memory.

| Three stores load 2.4 million documents, and a fourth joins | Before | Now |
|---|---|---|
| Loading: CPU-seconds of write-back, and of compaction | 12.8, 16.1 | 8.6, 16.1 |
| Loading: GB written; GB of state afterwards | 22.2; 6.4 | 19.0; 4.1 |
| The join, which moves 1.7 GB of rows: CPU-seconds, of them compaction | 71, 44 | 32, 10.5 |
| The join: GB written, of them to links | 13.9, 1.8 | 3.2, 1.0 |

The join's compaction is now one batch on each source, which was owed anyway: each removal of a copy flushes, and those small files fill the batch.

On nine machines, loading 40 million documents took 95 s against 175, in a build that also had profile guidance and other changes. Stores still slowed their writers for 0.6 to 26 s in all.
In the five minutes at 25,000 events a second after it, write-back and compaction together took 23 µs an event, where compaction alone had taken 46. Disks got 8.7 KB an event, against 14.

**A disk that is three quarters full.** One node loaded 25 million documents onto 16,000 MiB, in 409 s on three cores that it shared with the generator. Its state was then 12,100 to 12,600 MiB, and it was never nearly full.
It took 7,000 events a second for two minutes, which is about one copy's share of the peak on nine machines, and every answer was right. But 0.15% were refused, and the p99 was 387 ms, with those cores nearly full.
Compaction cost 66 µs an event for that one copy. So the data fits, and the limits were not shown there.

**The same under a whole copy's load.** One node of eight cores had 18.5 million documents, and took 15,000 events a second, with its files in memory. Every answer was right. Each row is one run, and the host was crowded.

| Disk, MiB | State before → after, of the disk | Refused | Commit p99, ms | Compaction, µs an event |
|---|---|---|---|---|
| 12,600 | 74% → 75%, in 100 s | **None** | 32 in the median second, and over 50 in two seconds of 101. One stall of 1.1 s makes it **245** in all. | 52 |
| 11,700 | 76% → 80%, in 120 s | 27% | Missed | 54 |

So three quarters fit, and on a disk this small that is the edge. The rest is the reserve at 10%, the log at 5 to 7, new files and outdated rows at 2, the claim of compactions at 2, and that of the write buffers at up to 3.
In the second run the store was nearly full 15 times, each time for seconds. All but the reserve are about 1.5 GB on any such disk, so a larger one should hold more.

**The stall misses the limits.** The engine counted it as its own. With so little free, a batch is about 120 MB, so a few seconds of new files crowd the first level. We suspect that a batch waited behind merges which only free disk, but did not trace it.
Three machines at their peak would give each copy twice these writes, which was not run.

**A slow disk.** In [the scale model](waiting-for-oneself.md), whose compactions get 15 MB/s, the slow copy was whole 33 s after the load, against 60 to 72, and began no snapshot again.

**An old store.** One node with 1 GiB had 20 million keys and outcomes and all 9 million pairs of 2,970 spaces, from `--aged`, and dropped its oldest period meanwhile. Ageing took 51 to 55 s. These are runs of 40 s at 5,000 events a second.

| | µs an event | Of them on lanes | p99, ms |
|---|---|---|---|
| New | 262 | 202 | 9 |
| Aged | 283 | 230 | 4% refused |
| Aged again | 301 | 242 | 13.5 |

So it is 8 to 15% slower, against a target of a tenth. The lanes have all of that, presumably for reading each effect's mark and counter. In the run with refusals they waited for a core ten times as long as in the other,
so other work on those cores is suspected. In the last run, the expiry showed in no second. A hundred million keys [were run later](an-aged-cluster.md).

**A store that is silent for 15 s,** one of four under load, took no snapshot when it came back, and all shards were whole a second later. Four had been copied elsewhere in the 3 s before.

**A state of 3 GB that RocksDB had compacted** took 4,000 events a second from its start, at a p99 of 33 ms as before, and every answer was right.

## What it costs

- A read asks up to five runs below the first level, where it asked two or three, and all of them are compressed. Two profiles had reads of files at 2.9% of a lane before and 7.2% after, with different seeds.
- Each job goes through the list of all files, and syncs the manifest. So there are at most about 256 stacks.
- 200 lines of C++, for what RocksDB's C interface lacks.

## No disk read in a load

A lane answers its own small loads. It used to time them, and give them all to other threads once a tenth were slow, so it still slept for that tenth.
RocksDB's cache-only reads would miss most rows, which are in the kernel's cache. So a lane's load now reads with `RWF_NOWAIT`, and goes to another thread only if that fails. That also saves a system call for each load.
For keys, marks and headers, [the call waits](waiting-for-the-disk.md).

## Wrong guesses

- **That newer runs are outdated rows.** The first version merged whole stacks whenever newer runs took a quarter of the free disk. In a load they hide nothing, and at half of the disk it fell from 150,000 documents a second to 25,000.
  One merge after each batch now measures what such merges free.
- **That files should shrink with the free disk, as before.** At 2,000 files, listing them was most of compaction. On a disk with 130 MB to spare, each batch of 9 MB made hundreds of files, and the store refused its own spaces for 90 s.
  Files now stay larger, small neighbours are joined, and two batches that wait go as one. The same traffic then had no refusal.
- **That any two batches may go as one.** A file that is larger than a batch counts as one, so a third, tiny file could double the job after the room for it had been given away. Only the size that is fitted to the free disk is now doubled.
- **That an import should wait for compaction to catch up.** Writers can keep it behind for good, and a move of 6 MB then took two minutes.
