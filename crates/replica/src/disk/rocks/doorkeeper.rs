//! Keeps the blocks that are read only once out of a full cache.
//!
//! In a large state most are. Each would push out a filter or an index that the next read needs, and be copied into
//! memory that the processor has long forgotten. So `doorkeeper.cc` lets in only a block that it has lately turned away.

use librocksdb_sys as ffi;
use rocksdb::{AsRawPtr, Options};

/// It remembers one block for so many bytes of the cache.
const BYTES_PER_REMEMBERED: usize = 16 << 10;

unsafe extern "C" {
    fn tidewell_set_doorkeeper(options: *mut ffi::rocksdb_options_t, bytes_per_remembered: usize);
}

pub fn install(options: &mut Options) {
    // SAFETY: The options are alive, and no database has them yet.
    unsafe { tidewell_set_doorkeeper(options.as_raw_ptr(), BYTES_PER_REMEMBERED) }
}
