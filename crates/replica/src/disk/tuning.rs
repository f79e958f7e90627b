//! RocksDB's options.

use rocksdb::DBCompressionType::{Lz4, None as Uncompressed};
use rocksdb::{BlockBasedIndexType, BlockBasedOptions, Cache, LogLevel, Options};

const MIB: usize = 1 << 20;
pub const LARGEST_BUFFER_BYTES: usize = 256 * MIB;

/// How the engine's memory is shared out.
pub struct Budget {
    /// For each whole write buffer.
    pub buffer_bytes: usize,
    cache_bytes: usize,
}

impl Budget {
    /// One is filled while the other goes into RocksDB.
    pub const WHOLE_BUFFERS: usize = 2;
    /// A smaller one serves while RocksDB is late.
    pub const BUFFERS: usize = Budget::WHOLE_BUFFERS + 1;
    pub const SMALL_BUFFER_SHARE: f64 = 0.375;

    pub fn of(memory_bytes: usize) -> Budget {
        let buffer_bytes = (memory_bytes * 3 / 10).min(LARGEST_BUFFER_BYTES);
        let in_buffers = buffer_bytes as f64 * (Budget::WHOLE_BUFFERS as f64 + Budget::SMALL_BUFFER_SHARE);
        Budget { buffer_bytes, cache_bytes: (memory_bytes - in_buffers as usize).max(4 * MIB) }
    }
}

/// In the limits below, a file that is larger than this counts for more than one.
pub const USUAL_FILE_BYTES: u64 = 128 << 20;
/// Compaction starts at this many files in the first level...
pub const FULL_FIRST_LEVEL_FILES: u64 = 16;
/// ...and no longer rests at this many.
pub const URGENT_FIRST_LEVEL_FILES: u64 = 24;
/// Each compaction of the first level leaves about this much to rewrite below it...
pub const USUAL_DEBT_BYTES: u64 = 5 << 30;
/// ...and a bulk load far more. At this much there are no rests either.
pub const URGENT_DEBT_BYTES: u64 = 12 << 30;
/// A read may search every file of the first level, so at this many, leaders take no new work.
pub const CROWDED_FIRST_LEVEL_FILES: u64 = 30;
/// Other nodes' leaders go on meanwhile. Only at this many does the engine, and with it the whole store, wait.
pub const MAX_FIRST_LEVEL_FILES: u64 = 48;

pub fn database(budget: &Budget, create: bool) -> Options {
    let mut blocks = blocks();
    // Indexes and filters grow with the data, so they are cached in small parts, within the budget.
    blocks.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    blocks.set_partition_filters(true);
    blocks.set_block_cache(&Cache::new_hyper_clock_cache(budget.cache_bytes, 0));
    blocks.set_cache_index_and_filter_blocks(true);
    blocks.set_pin_l0_filter_and_index_blocks_in_cache(true);

    let mut options = Options::default();
    options.create_if_missing(create);
    options.set_block_based_table_factory(&blocks);
    options.set_max_background_jobs(4);
    // Each compaction of the first level rewrites all of the next, since every file spans all keys.
    options.set_level_zero_file_num_compaction_trigger(FULL_FIRST_LEVEL_FILES as i32);
    // It also starts when the first level is as large as this, so a smaller next level would waste large buffers.
    options.set_max_bytes_for_level_base(1280 * MIB as u64);
    // The first two levels are soon rewritten, so compressing them saves little.
    options.set_compression_per_level(&[Uncompressed, Uncompressed, Lz4]);
    // Spreads a large file's write-out, which would otherwise hold up the log's syncs.
    options.set_bytes_per_sync(MIB as u64);
    options.set_avoid_unnecessary_blocking_io(true);
    options.set_log_level(LogLevel::Warn);
    options.set_keep_log_file_num(4);
    options.set_max_log_file_size(8 * MIB);
    options.set_stats_dump_period_sec(0);
    options
}

/// For the file that a buffer becomes. Nearly every read asks its filter, which stays in memory in one piece.
pub fn new_file() -> Options {
    let mut options = Options::default();
    options.set_block_based_table_factory(&blocks());
    options.set_compression_type(Uncompressed);
    options
}

fn blocks() -> BlockBasedOptions {
    let mut blocks = BlockBasedOptions::default();
    blocks.set_bloom_filter(10.0, false);
    // Larger blocks are cheaper to write and dearer to read.
    blocks.set_block_size(8 << 10);
    // Neighbours in an index mostly start with the same space, which is otherwise stored in each.
    blocks.set_index_block_restart_interval(8);
    blocks
}
