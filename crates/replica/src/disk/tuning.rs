//! RocksDB's options.

use std::ffi::CStr;
use std::ops::Range;

use librocksdb_sys as ffi;
use rocksdb::DBCompressionType::{Lz4, None as Uncompressed};
use rocksdb::{AsRawPtr, BlockBasedIndexType, BlockBasedOptions, Cache, ChecksumType, DB, LogLevel, Options};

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

/// Compaction starts when the first level has this many files, or its full size.
pub const FULL_FIRST_LEVEL_FILES: u64 = 16;
/// At an even pace, the level nearly fills again meanwhile. Between these multiples of its fill, compaction's rests
/// shrink to nothing.
const HURRIED_FILLS: Range<f64> = 1.75..2.25;
/// In the limits below, a file that is larger than this counts for more than one.
pub const USUAL_FILE_BYTES: u64 = 96 << 20;
/// From this many on, writes are slowed.
pub const HURRIED_FIRST_LEVEL_FILES: u64 = 32;
/// A read may search every file of the first level, so at this many, leaders take no new work.
pub const CROWDED_FIRST_LEVEL_FILES: u64 = 40;
/// Other nodes' leaders go on meanwhile. Only at this many does the engine, and with it the whole store, wait.
pub const MAX_FIRST_LEVEL_FILES: u64 = 60;

/// From 0, where compaction need not hurry, to 1, where it may not rest.
pub fn compaction_lag(first_level_fill: f64) -> f64 {
    ((first_level_fill - HURRIED_FILLS.start) / (HURRIED_FILLS.end - HURRIED_FILLS.start)).clamp(0.0, 1.0)
}

/// How large compactions are. A compaction needs its size in free disk, so they shrink as the disk fills.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Scale {
    file_bytes: u64,
    needs_several_cores: bool,
}

impl Scale {
    const FULL: Scale = Scale { file_bytes: 64 << 20, needs_several_cores: true };
    const LEAST_FILE_BYTES: u64 = 32 << 10;

    /// All compactions together then need about 90 files' worth, which is under a third of `free_bytes`.
    /// But each file is kept open, so `state_bytes` must not fall into too many.
    pub fn fitting(free_bytes: u64, state_bytes: u64, cores: f64) -> Scale {
        let file_bytes = (free_bytes / 320)
            .max(state_bytes / 2_000)
            .clamp(Scale::LEAST_FILE_BYTES, Scale::FULL.file_bytes);
        Scale { file_bytes: 1 << file_bytes.ilog2(), needs_several_cores: cores > 1.0 }
    }

    pub fn file_bytes(self) -> u64 {
        self.file_bytes
    }

    /// Of each of the first two levels. The first is compacted at this size, so a small one wastes large buffers.
    fn level_bytes(self) -> u64 {
        20 * self.file_bytes
    }

    /// Of a compaction below the first level.
    pub fn compaction_bytes(self) -> u64 {
        25 * self.file_bytes
    }

    /// Compaction starts at 1.
    pub fn first_level_fill(self, files: u64, bytes: u64) -> f64 {
        (files as f64 / FULL_FIRST_LEVEL_FILES as f64).max(bytes as f64 / self.level_bytes() as f64)
    }

    /// One is for flushes. A running compaction keeps all files that others replace meanwhile, so on a tight disk
    /// it runs alone. So it does while one core is enough: a second would merge the first level with itself meanwhile.
    fn jobs(self) -> i32 {
        if self == Scale::FULL { 4 } else { 2 }
    }

    pub fn set_in(self, options: &mut Options) {
        options.set_max_background_jobs(self.jobs());
        options.set_target_file_size_base(self.file_bytes);
        options.set_max_bytes_for_level_base(self.level_bytes());
        options.set_max_compaction_bytes(self.compaction_bytes());
    }

    /// Says whether it did.
    pub fn set_in_open(self, db: &DB) -> bool {
        let has_jobs = set_db_option(db, c"max_background_jobs", self.jobs() as u64);
        let sized = db.set_options(&[
            ("target_file_size_base", &self.file_bytes.to_string()),
            ("max_bytes_for_level_base", &self.level_bytes().to_string()),
            ("max_compaction_bytes", &self.compaction_bytes().to_string()),
        ]);
        has_jobs && sized.is_ok()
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

pub fn database(budget: &Budget, create: bool) -> Options {
    let mut blocks = blocks_of_lower_levels();
    blocks.set_block_cache(&Cache::new_hyper_clock_cache(budget.cache_bytes, 0));
    blocks.set_cache_index_and_filter_blocks(true);
    blocks.set_pin_l0_filter_and_index_blocks_in_cache(true);

    let mut options = Options::default();
    options.create_if_missing(create);
    options.set_block_based_table_factory(&blocks);
    options.set_prefix_extractor(families());
    // Each compaction of the first level rewrites all of the next, since every file spans all keys.
    options.set_level_zero_file_num_compaction_trigger(FULL_FIRST_LEVEL_FILES as i32);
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
    options.set_prefix_extractor(families());
    options.set_compression_type(Uncompressed);
    options
}

/// For a file that goes straight to the last level.
pub fn imported_file() -> Options {
    let mut options = new_file();
    options.set_block_based_table_factory(&blocks_of_lower_levels());
    options.set_compression_type(Lz4);
    options.set_bytes_per_sync(MIB as u64);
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
