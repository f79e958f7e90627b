# The write that gets round a bad block hung

**Found by** a tester of [the fix that brought that write](a-compaction-cost-every-state.md).

**How it showed.** An only store had a bad block, so that more than 20 files gathered in its first level. After a second bad block, all writes got 429 for good, while `/readyz` said 200.

**Cause.** The tombstone that ends RocksDB's search goes through a memtable. RocksDB holds back its flush until the first level has fewer than 20 files, and the compaction that would see to that could never succeed.

**Fix.** Before that tombstone is written, RocksDB's own limits on writes are put out of reach. They only ever applied to memtables, which no row goes through. Rows still wait in `wait_for_compaction`.

**What it cost.** Nothing for a store without a bad block, whose options are as before.

**Test.** `a_write_gets_round_a_bad_block_however_many_files_await_compaction`.
