# A few deletions starved compaction

**Found by** a tester of storage.

**How it showed.** 700 spaces of 2 MB took 1,000 commits a second. When each deleted two small documents, 17 to 20% were refused, and the p99 was 1.8 s.

**Cause.** After each flush, the compacting thread read up to 1 MiB of each space with a deletion, to see whether it had been emptied. All those looks went before the next batch.
Rows that were written before a space's first deletion were not counted against it, the looks counted as no progress, and what they had found was dropped if there was a backlog.

**Fix.** A look ends after 64 more rows than the space has lost. Spaces wait in one set, which gives way to any batch, and is taken up again after it. The same load had nothing refused, a p99 of 15 ms, and 6.7 s of compaction in 45 s.

**Cost.** An emptied space that keeps many tiny rows is freed only by ordinary merges, or once the store is nearly full.

**Tests.** `a_look_at_a_space_that_has_lost_a_few_rows_…`, `looks_at_shrunk_spaces_give_way_…` and `a_space_that_has_gained_more_rows_…`.
