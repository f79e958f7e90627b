# A compaction filled the disk

**How it showed.** A store took data until only its reserve was free. A compaction then wrote its files a second time, and a write of the log in those seconds stopped the store.

**Cause.** [Earlier attempts](repairs-ignored-the-disk-reserve.md) looked for a way to hold the compaction back, and RocksDB has no good one. But a compaction that never runs stops the writes too. The data should not have been taken.

**Fix.** The free disk that a store reports, to leaders, to the planner and to its own fetches, leaves out what compactions may need. That is the bound which the wipe already used: the first two levels, uncompressed, and two deeper compactions.

- Buffered rows count twice, for their file and its compaction. Buffers also hold rows that were written over, so a store that is short only of that much flushes once.
- What a running compaction has written is taken off its claim. It would otherwise count twice, and make a store nearly full for as long as it runs. Its deleted inputs still do for a few seconds.
- It is measured after each new file and every two seconds, and not on the Raft thread.

**What it costs.** Rows fill at most 45% of a small disk, where they filled 90%. A large disk gives up about 7 GiB.

**What is left.** Nothing holds a compaction back on a disk that something else has filled.

**Tests.** `a_store_takes_and_fetches_only_as_much_as_it_can_compact_also_after_a_restart` runs a real engine against a computed disk of 50 MB. No test fills a real one.
