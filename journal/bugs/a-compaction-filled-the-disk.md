# A compaction filled the disk

**How it showed.** A store took data until only its reserve was free. A compaction then wrote its files a second time, and a write of the log in those seconds stopped the store.

**Cause.** [Earlier attempts](repairs-ignored-the-disk-reserve.md) looked for a way to hold the compaction back, and RocksDB has no good one. But a compaction that never runs stops the writes too. The data should not have been taken.

**Fix.** The free disk that a store reports, to leaders, to the planner and to its own fetches, leaves out what compactions may need. That is the bound which the wipe already used: the first two levels, uncompressed, and two deeper compactions.

- Buffered rows count twice, for their file and its compaction. Buffers also hold rows that were written over, so a store that is short only of that much flushes once.
- What a running compaction has written counts twice. At first it was taken off the claim. But that figure outlived the compaction by up to two seconds, in which the store took rows against a claim of 0: a disk of 50 MB peaked at 57.
- It is measured after each new file and every two seconds, and not on the Raft thread.

**Compactions shrink with the free disk.** With fixed sizes, rows filled at most 45% of a small disk, where they had filled 90%, and a fuller store was never refilled.
Now the size of a file, of the first two levels and of a compaction follow the free disk, in powers of two. From 20 GiB free they are as before.

- Sizing them by the whole disk (*reasoned*) would slow a small disk that is nearly empty.
- RocksDB ingests a file as deep as it fits, where its compaction takes the whole next level, whatever the limit. So a tiny file goes into an empty first level before it.
- With the sizes bounded, the 50 MB disk still overflowed in 18 of 20 runs. A running compaction pins the set of files that it began with, so all that the others replaced meanwhile stayed too. Below 20 GiB free, one runs at a time.
- Older files are larger than the limit, so the claim takes the largest real overlap.
- With under 4 GiB free, deleted files are given back at once.

**What it costs.** A large disk gives up about 7 GiB. With under 20 GiB free, rows are rewritten more often. That was not timed.

**What is left.** Nothing holds a compaction back on a disk that something else has filled. [The store outlasts its failure](a-store-with-a-full-disk-never-started.md).

**Tests.** The two `…_three_quarters_of_its_disk_and_no_compaction_fills_it` run a real engine against a computed disk of 50 MB. No test fills a real one.
