//! Keys at which compactions end their files.
//!
//! RocksDB adds a file to a level only between that level's files. One of them usually has keys on both sides of a new
//! copy's range, and must first be cut there. The C interface can cut only by prefixes, hence `cuts.cc`.

use librocksdb_sys as ffi;
use rocksdb::{AsRawPtr, Options};

unsafe extern "C" {
    safe fn tidewell_cuts_create() -> *mut ffi::rocksdb_sst_partitioner_factory_t;
    fn tidewell_cuts_set(
        cuts: *mut ffi::rocksdb_sst_partitioner_factory_t,
        keys: *const *const u8,
        lengths: *const usize,
        count: usize,
    );
}

pub struct Cuts(*mut ffi::rocksdb_sst_partitioner_factory_t);

// SAFETY: It keeps its keys behind a mutex.
unsafe impl Send for Cuts {}
// SAFETY: Likewise.
unsafe impl Sync for Cuts {}

impl Cuts {
    pub fn new(options: &mut Options) -> Self {
        let cuts = Self(tidewell_cuts_create());
        // SAFETY: Both are alive, and the options take a count of their own.
        unsafe { ffi::rocksdb_options_set_sst_partitioner_factory(options.as_raw_ptr(), cuts.0) };
        cuts
    }

    /// For the compactions that begin from now on. Each key may begin a file, and lies within none.
    pub fn set(&self, keys: &[impl AsRef<[u8]>]) {
        let (starts, lengths): (Vec<_>, Vec<_>) =
            keys.iter().map(|it| (it.as_ref().as_ptr(), it.as_ref().len())).unzip();
        // SAFETY: Both lists have that many items, and the keys are copied during the call.
        unsafe { tidewell_cuts_set(self.0, starts.as_ptr(), lengths.as_ptr(), keys.len()) }
    }
}

impl Drop for Cuts {
    fn drop(&mut self) {
        // SAFETY: It is ours, and RocksDB's count keeps what it points to.
        unsafe { ffi::rocksdb_sst_partitioner_factory_destroy(self.0) }
    }
}
