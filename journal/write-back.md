# Write-back and compaction

## The problem

At [full size](full-size.md) compaction took 79 µs an event and write-back 54, for three copies, and a long run's tail was
far worse than a short one's. The aim was half of that CPU, and no bad seconds.
**Both cost about a third less in models of one copy, not half. One cause of bad seconds is gone, and one remains.**
The buffers described here were [later replaced](buffers-by-lane.md).

## Method

All of it ran on a 32-vCPU virtual machine at load averages of 40 to 130, whose one disk others used too. Only figures in
one table compare. Windows of a cluster's run differ more by the compactions that they catch than by the code, so two
throw-away programs stood in for it. They imitate these rows, which one buffer of a real `tidewell` run held for each client event:

| | Rows written | Bytes | Rows left at write-back | Bytes |
|---|---|---|---|---|
| Documents | 2.3 | 1,310 | 1.8 | 890 |
| Derived values, marks, outbox counters | 2.3 | 130 | 1.5 | 85 |
| Keys and outcomes | 2.5 | 220 | 2.5 | 220 |
| Headers | 2.3 | 190 | 0.2 | 20 |
| Queue rows and their deletions | 3.8 | 620 | under 0.1 | 10 |

- The **copy** drives the real engine with 1.2 million such events, at 40,000 a second, and asks for a third of the absent rows.
- The **model** gives files to RocksDB alone, with all sizes divided by 20, on top of what stands for 40 million documents. It plays
  1.2 million events, and lets compaction finish after each file. Its files are a fifth smaller than real ones.

## Compaction

Nearly all of it is merging the first level with the next, which is rewritten whole each time. So the cost falls as each
merge takes in more events. More files would slow every read, so the files had to grow. RocksDB also merges as soon as the first
level is as large as the next should be, so that had to grow with them.

The model, for each event and one copy. "Runs" is how many files and levels a read of an absent row asks, on average.

| Events in a file | Next level, MiB | Rows merged | Bytes written | CPU, µs | Runs | GiB at most |
|---|---|---|---|---|---|---|
| 38,000, as it was | 768 | 24.7 | 1,787 | 15.9; 18.4† | 10.4 | 21.8 |
| 85,000 | 768 | 19.3 | 1,294 | 11.8 | 8.5 | 21.9 |
| 85,000 | 1,150 | 17.1 | 1,163 | 10.2 | 10.3 | 22.2 |
| **85,000** | **1,280** | 17.5 | 1,206 | 11.6† | 10.3 | 22.3 |
| 85,000, merged at 20 files | 1,400 | 15.0 | 1,014 | 8.9 | 12.4 | 22.6 |
| 85,000, merged at 20 files | 2,200 | 23.0 | 1,652 | 13.6 | 11.4 | 22.8 |
| 85,000, levels 5 times apart | 1,150 | 17.5 | 1,171 | 10.4 | 10.3 | 22.2 |
| 85,000, levels 20 times apart | 1,150 | 30.0 | 2,289 | 22.5 | 9.4 | 22.0 |

† Side by side, later. A cluster's files hold about 31,000 events on average before the change and 60,000 after, so both rows flatter.

In a shorter series, the old options took 15.2 µs. Blocks of 32 KiB took 14.7, and reading and writing in pieces of 128 KiB 14.8.
Universal compaction took 14.8, and 10.9 with large files, where levels took 9.5.

**Larger files from the same memory.** Three buffers of 128 MiB were budgeted, but the third was seldom used. Now two of 230 take
turns, a third of 86 stands in when write-back is late, and the block cache has 221 MiB in place of 384. To make up for that, indexes
store their keys' common start once. The flush that cuts the log used to end a buffer wherever it stood, which made every third file a small
one. It now comes when a buffer is nearly full.

The price: a restart replays up to about twice as much log, which was not timed. A snapshot that is being sent would have kept up to 550 MiB of
buffers alive, against 384, so it now lets go of all but its newest as RocksDB takes them.
Loading 5 million documents into one store took 35 s against 32, wrote 22.5 GB against 25.9, and needed at most 7.3 GiB of disk against 8.6.
For that, large files count for more in the limits on the first level.

## Write-back

In a cluster's profile, about a third of it was gathering and sorting keys, a fifth the kernel, and a fifth the search for needless
tombstones. That search sought in every file of the first level for each space with a stored queue row, so it grew with
the backlog. It is the likeliest reason why the cost doubled at full size, though that was not shown there. It now steps, and seeks only across long gaps.
The sort compares three words, copies no key, and rows are fetched 64 at a time.

| The copy, µs an event | Applying | Absent rows | Write-back | Applying a batch, p99.9, ms |
|---|---|---|---|---|
| Before | 8.7 | 3.7 | 13.1 | 9.6 |
| All but the last two changes | 5.9 | 3.0 | 7.4 | 0.6 |
| With shorter indexes, and reading back in pieces | 5.8 | 2.7 | 8.2 | 0.6 |

In two earlier pairs, applying took 6.6 against 7.0 and 7.8 against 7.4, so its gain is in the page faults that the old engine took when
write-back was late. A first version took more of them: it dropped a whole buffer to stay within the budget, and applying cost 10 µs against 6.
A huge page's first touch takes 10 ms on the test VM. Buffers are now kept.

## The bad seconds

Traces of the stores' system calls, at 15,000 events a second, showed two causes. Neither is CPU: with a whole core compacting, some seconds
had a p99 of 41 to 46 ms at 20,000 a second.

**Reading a new file back.** RocksDB's file writer drops its pages from the cache, so the engine reads them again, and the kernel read
8 MiB ahead. For about half of the files, every log on the disk then took 10 to 20 ms for each of three or four syncs in a row, and that second's p99 was 50 to 100 ms.
It now reads 512 KiB at a time with no read-ahead. Syncs during the read have a p99 of 4.1 ms, and others 3.8. This had been [tried and dropped](tail-latency.md#tried-and-dropped) for
its CPU, which is 0.8 µs an event on each copy.

**Discarding a compaction's inputs** remains. In a run of 40 s afterwards, the first 18 seconds had a p99 of 27 to 44 ms, through all write-backs.
 Then the disk discarded 4.3 GB in three seconds, and each had about 150 ms. Later seconds were disturbed by other work, and the whole run had 126.
Another run of the same build, of 60 s, missed an eighth of its events with most of its cores idle. The shared disk is suspected, but was not watched.

Deleting one file of 64 MiB stalls syncs for about 15 ms, and a pause between files did not shorten that. RocksDB's own pacing cuts no finer through its C interface.
Stores now [shorten deleted files themselves](repair-under-load.md#deleting-gigabytes-at-once).

## Reasoned about, and not built

- **A file writer that keeps its pages.** RocksDB has the switch only in C++. It would spare the read and about a fifth of write-back.
- **Keeping hot rows back from a flush.** RocksDB would no longer hold a prefix of the log, which recovery from a damaged log relies on.
- **Reclaiming dead rows in a buffer.** It would hold nearly twice the events, but the extra copy costs about what compaction would save.
- **Sorting a space's keys only when it is scanned.** It would save a quarter of applying, but the first scan of a busy space would stop the store's thread.
- **The newest UUIDv7 key's time in a space's header**, so that a later key needs no read. It needs a new format, for about 7 µs.

## Wrong guesses

- That the filter which paces compaction was dear. It is about 1% of it.
- That rewritten documents alone drive compaction. They are most of its bytes, but its time follows its rows, and most of those are small and permanent.
