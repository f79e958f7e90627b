//! RocksDB's options.

use rocksdb::DBCompressionType::{Lz4, None as Uncompressed};
use rocksdb::{BlockBasedIndexType, BlockBasedOptions, Cache, LogLevel, Options};

const MIB: usize = 1 << 20;

/// How the engine's memory is shared out.
pub struct Budget {
    /// For each write-back buffer.
    pub buffer_bytes: usize,
    memtable_bytes: usize,
    cache_bytes: usize,
}

impl Budget {
    /// The most buffers there are at a time: one that is written, and two on their way into RocksDB.
    pub const BUFFERS: usize = 3;

    pub fn of(memory_bytes: usize) -> Budget {
        let buffer_bytes = (memory_bytes / 16).min(64 * MIB);
        let memtable_bytes = (memory_bytes / 4).clamp(4 * MIB, 512 * MIB);
        // Memtables overshoot while they are flushed.
        let spent = Budget::BUFFERS * buffer_bytes + memtable_bytes * 3 / 2;
        Budget { buffer_bytes, memtable_bytes, cache_bytes: memory_bytes.saturating_sub(spent).max(4 * MIB) }
    }
}

pub struct Tuning {
    memtable_bytes: usize,
    cache: Cache,
}

impl Tuning {
    pub fn new(budget: &Budget) -> Tuning {
        Tuning {
            memtable_bytes: budget.memtable_bytes,
            cache: Cache::new_hyper_clock_cache(budget.cache_bytes, 0),
        }
    }

    pub fn database(&self, create: bool) -> Options {
        let mut options = Options::default();
        options.create_if_missing(create);
        options.create_missing_column_families(create);
        // Without a write-ahead log, only this keeps the tables at one point of the writes after a crash.
        options.set_atomic_flush(true);
        options.set_db_write_buffer_size(self.memtable_bytes);
        options.set_allow_concurrent_memtable_write(false);
        options.set_max_background_jobs(4);
        // Spreads a large file's write-out, which would otherwise hold up the log's syncs.
        options.set_bytes_per_sync(MIB as u64);
        options.set_avoid_unnecessary_blocking_io(true);
        options.set_log_level(LogLevel::Warn);
        options.set_keep_log_file_num(4);
        options.set_max_log_file_size(8 * MIB);
        options.set_stats_dump_period_sec(0);
        options
    }

    pub fn column(&self, is_rarely_read: bool) -> Options {
        let mut blocks = BlockBasedOptions::default();
        blocks.set_block_cache(&self.cache);
        blocks.set_bloom_filter(10.0, false);
        // Larger blocks are cheaper to write and dearer to read.
        blocks.set_block_size(if is_rarely_read { 16 << 10 } else { 8 << 10 });
        // Indexes and filters grow with the data, so they are cached in small parts, within the budget.
        blocks.set_cache_index_and_filter_blocks(true);
        blocks.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
        blocks.set_partition_filters(true);
        blocks.set_pin_l0_filter_and_index_blocks_in_cache(true);

        let mut options = Options::default();
        options.set_block_based_table_factory(&blocks);
        options.set_write_buffer_size(self.memtable_bytes);
        options.set_max_write_buffer_number(4);
        // Most lookups miss the memtable, and this spares them its search.
        options.set_memtable_prefix_bloom_ratio(0.02);
        options.set_memtable_whole_key_filtering(true);
        // The first two levels are soon rewritten, so compressing them saves little.
        options.set_compression_per_level(&[Uncompressed, Uncompressed, Lz4]);
        options.set_bottommost_compression_type(Lz4);
        options
    }
}
