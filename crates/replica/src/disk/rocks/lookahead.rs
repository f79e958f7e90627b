//! Fetches what a read will need of all new files' filters at once.
//!
//! RocksDB asks them one after another, and each is a miss of the processor's cache. `lookahead.cc` knows where they lie.

use librocksdb_sys as ffi;
use rocksdb::{AsRawPtr, Options};

unsafe extern "C" {
    fn tidewell_allow_lookahead(options: *mut ffi::rocksdb_options_t);
    fn tidewell_look_ahead(key: *const u8, length: usize);
}

/// The options must have a filter.
pub fn install(options: &mut Options) {
    // SAFETY: The options are alive, and no database has them yet.
    unsafe { tidewell_allow_lookahead(options.as_raw_ptr()) }
}

/// Only a hint.
pub fn prefetch_filters(key: &[u8]) {
    // SAFETY: It reads the key during the call.
    unsafe { tidewell_look_ahead(key.as_ptr(), key.len()) }
}
