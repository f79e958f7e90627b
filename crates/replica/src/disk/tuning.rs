//! RocksDB's options.

use std::ffi::CStr;

use librocksdb_sys as ffi;
use rocksdb::DBCompressionType::{Lz4, None as Uncompressed};
use rocksdb::{
    AsRawPtr, BlockBasedIndexType, BlockBasedOptions, BlockBasedTablePinningTier, Cache, ChecksumType, DB,
    LogLevel, Options,
};

use super::rocks::families;

const MIB: usize = 1 << 20;
/// A later RocksDB may default to one that the release before cannot read.
const FILE_FORMAT: i32 = 7;
pub const LAST_LEVEL: i32 = 6;
pub const LARGEST_BUFFER_BYTES: usize = 256 * MIB;

/// How the engine's memory is shared out.
pub struct Budget {
    /// For all write buffers together. One is filled while another goes into RocksDB.
    pub buffers_bytes: usize,
    cache_bytes: usize,
}

impl Budget {
    /// Of `buffers_bytes`, for one buffer. The next needs the rest while this one is written.
    pub const LARGEST_SHARE: f64 = 0.6;

    pub fn of(memory_bytes: usize) -> Budget {
        let most = (LARGEST_BUFFER_BYTES as f64 / Budget::LARGEST_SHARE) as usize;
        let buffers_bytes = (memory_bytes / 7 * 5).min(most);
        Budget { buffers_bytes, cache_bytes: (memory_bytes - buffers_bytes).max(4 * MIB) }
    }
}

/// What all write buffers may hold beside so much free disk. The files that wait for a batch then leave room for merging one,
/// so that a start on a full disk works its log off in pieces, each of which may free room for the next.
pub fn buffers_fitting(free_bytes: u64) -> usize {
    (free_bytes as usize / 5).max(2 * MIB)
}

/// New files are merged in batches of this many, or fewer on a tight disk. The first level's fill is counted in batches.
pub const BATCH_FILES: usize = 16;
/// At an even pace, the level fills by up to this much while a batch is merged.
pub const FILL_DURING_A_BATCH: f64 = 0.6;
/// From here on, compaction takes all the threads that it may, and puts large merges off.
pub const HURRIED_FILL: f64 = 1.75;
/// From here on, writes are slowed.
pub const BACKLOG_FILL: f64 = 2.0;
/// A read may search every file of the first level, so here leaders take no new work.
pub const CROWDED_FILL: f64 = 3.0;
/// Other nodes' leaders go on meanwhile. Only here does the engine, and with it the whole store, wait.
pub const MOST_FILL: f64 = 3.75;

/// How large compactions are. A compaction needs its size in free disk, so they shrink as the disk fills.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Limits {
    pub file_bytes: u64,
    pub batch_bytes: u64,
}

impl Limits {
    /// A batch makes a job for each stack, and each job goes through the list of all files. So `state_bytes` must not fall
    /// into too many.
    pub fn fitting(free_bytes: u64, state_bytes: u64) -> Self {
        let file_bytes = (free_bytes / 32).clamp(32 << 10, 64 << 20).max(state_bytes / 256);
        Self { file_bytes, batch_bytes: free_bytes / 8 }
    }

    /// A larger stack is split before it is merged.
    pub fn stack_bytes(self) -> u64 {
        6 * self.file_bytes
    }

    /// The most that rows which have been written over may take among so many bytes.
    pub fn outdated_bytes(self, bytes: u64) -> u64 {
        (2 * self.batch_bytes).max(bytes / 16)
    }
}

/// Says whether it did.
fn set_db_option(db: &DB, name: &CStr, value: u64) -> bool {
    let (value, mut error) = (format!("{value}\0"), std::ptr::null_mut());
    // SAFETY: Both strings end in a zero and outlive the call, and `error` is ours to free. The binding lacks it.
    unsafe {
        ffi::rocksdb_set_db_options(db.as_raw_ptr(), 1, &name.as_ptr(), &value.as_ptr().cast(), &mut error);
        ffi::rocksdb_free(error.cast());
    }
    error.is_null()
}

/// Whether each change of the files writes a whole new manifest. Otherwise RocksDB's defaults hold.
pub fn set_manifest_renewal(db: &DB, is_on: bool) {
    set_db_option(db, c"max_manifest_file_size", if is_on { 0 } else { 1 << 30 });
    set_db_option(db, c"max_manifest_space_amp_pct", if is_on { 0 } else { 500 });
}

/// A file's writer sends it to the disk in pieces, and waits for each before the next. So it slows down with the disk,
/// and the log's syncs never queue behind a whole file.
fn spread_write_out(options: &mut Options) {
    options.set_bytes_per_sync(MIB as u64);
    // SAFETY: The options are alive. The binding lacks it.
    unsafe { ffi::rocksdb_options_set_strict_bytes_per_sync(options.as_raw_ptr(), 1) }
}

pub fn database(budget: &Budget, create: bool) -> Options {
    let mut blocks = blocks_of_lower_levels();
    blocks.set_block_cache(&Cache::new_hyper_clock_cache(budget.cache_bytes, 0));
    blocks.set_cache_index_and_filter_blocks(true);
    // Only new files have a filter and an index in one piece.
    blocks.set_unpartitioned_pinning_tier(BlockBasedTablePinningTier::All);
    blocks.set_pin_l0_filter_and_index_blocks_in_cache(true);

    let mut options = Options::default();
    options.create_if_missing(create);
    options.set_block_based_table_factory(&blocks);
    options.set_prefix_extractor(families());
    options.set_disable_auto_compactions(true);
    options.set_level_compaction_dynamic_level_bytes(false);
    // It would refuse to move a file above a level that has more than this under it.
    options.set_max_compaction_bytes(u64::MAX >> 1);
    options.set_compression_type(Lz4);
    // A flush of no rows may have to wait for the disk, and must not hold up the next.
    options.set_max_write_buffer_number(8);
    spread_write_out(&mut options);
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
    options.set_prefix_extractor(families());
    // It is soon merged, and most of its rows are read.
    options.set_compression_type(Uncompressed);
    spread_write_out(&mut options);
    options
}

/// For a file that goes straight to the last level.
pub fn imported_file() -> Options {
    let mut options = new_file();
    options.set_block_based_table_factory(&blocks_of_lower_levels());
    options.set_compression_type(Lz4);
    options
}

/// Indexes and filters grow with the data, so they are cached in small parts, within the budget.
fn blocks_of_lower_levels() -> BlockBasedOptions {
    let mut blocks = blocks();
    blocks.set_index_type(BlockBasedIndexType::TwoLevelIndexSearch);
    blocks.set_partition_filters(true);
    blocks
}

fn blocks() -> BlockBasedOptions {
    let mut blocks = BlockBasedOptions::default();
    blocks.set_format_version(FILE_FORMAT);
    blocks.set_checksum_type(ChecksumType::XXH3);
    blocks.set_bloom_filter(10.0, false);
    // Larger blocks are cheaper to write and dearer to read.
    blocks.set_block_size(8 << 10);
    // Neighbours in an index mostly start with the same space, which is otherwise stored in each.
    blocks.set_index_block_restart_interval(8);
    blocks
}
