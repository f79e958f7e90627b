//! Reads that never wait for the disk.
//!
//! RocksDB can keep to its own cache, but most rows that are in memory are in the kernel's. So the files are asked
//! with `RWF_NOWAIT`, by `glue.cc`.

use librocksdb_sys as ffi;
use rocksdb::{AsRawPtr, Options};

unsafe extern "C" {
    fn tidewell_allow_hurry(options: *mut ffi::rocksdb_options_t);
    safe fn tidewell_begin_hurry();
    /// Says whether a read has failed for it.
    safe fn tidewell_end_hurry() -> bool;
}

pub fn install(options: &mut Options) {
    // SAFETY: The options are alive, and what they get lives for ever.
    unsafe { tidewell_allow_hurry(options.as_raw_ptr()) }
}

/// `None` if `read` needed a row that is not in memory. It has then seen an error for that, which says nothing against the disk.
pub fn from_memory<T>(read: impl FnOnce() -> T) -> Option<T> {
    tidewell_begin_hurry();
    let result = read();
    (!tidewell_end_hurry()).then_some(result)
}
