//! Writes a sorted file, for RocksDB to take over.
//!
//! The binding's writer drops its file from the page cache, but these are the rows most likely to be read or merged.

use std::ffi::CString;
use std::os::unix::ffi::OsStrExt;
use std::path::Path;

use librocksdb_sys as ffi;
use rocksdb::{AsRawPtr, Options};

use super::file_calls::checked;

unsafe extern "C" {
    fn tidewell_create_writer(options: *const ffi::rocksdb_options_t) -> *mut ffi::rocksdb_sstfilewriter_t;
}

pub struct FileWriter(*mut ffi::rocksdb_sstfilewriter_t);

// SAFETY: It belongs to no thread.
unsafe impl Send for FileWriter {}

impl FileWriter {
    pub fn create(path: &Path, options: &Options) -> Result<Self, String> {
        let path = CString::new(path.as_os_str().as_bytes()).map_err(|it| it.to_string())?;
        // SAFETY: The writer copies the options and the path.
        unsafe {
            let file = Self(tidewell_create_writer(options.as_raw_ptr()));
            checked(|error| ffi::rocksdb_sstfilewriter_open(file.0, path.as_ptr(), error)).map(|()| file)
        }
    }

    pub fn put(&mut self, key: &[u8], value: &[u8]) -> Result<(), String> {
        // SAFETY: Both are copied during the call.
        checked(|error| unsafe {
            let (key_at, value_at) = (key.as_ptr().cast(), value.as_ptr().cast());
            ffi::rocksdb_sstfilewriter_put(self.0, key_at, key.len(), value_at, value.len(), error)
        })
    }

    pub fn delete(&mut self, key: &[u8]) -> Result<(), String> {
        // SAFETY: It is copied during the call.
        checked(|error| unsafe {
            ffi::rocksdb_sstfilewriter_delete(self.0, key.as_ptr().cast(), key.len(), error)
        })
    }

    pub fn delete_range(&mut self, start: &[u8], end: &[u8]) -> Result<(), String> {
        // SAFETY: Both are copied during the call.
        checked(|error| unsafe {
            let (start_at, end_at) = (start.as_ptr().cast(), end.as_ptr().cast());
            ffi::rocksdb_sstfilewriter_delete_range(self.0, start_at, start.len(), end_at, end.len(), error)
        })
    }

    /// So far.
    pub fn bytes(&self) -> u64 {
        let mut bytes = 0;
        // SAFETY: It writes one number.
        unsafe { ffi::rocksdb_sstfilewriter_file_size(self.0, &mut bytes) };
        bytes
    }

    /// Syncs the file.
    pub fn finish(self) -> Result<(), String> {
        // SAFETY: The writer is alive.
        checked(|error| unsafe { ffi::rocksdb_sstfilewriter_finish(self.0, error) })
    }
}

impl Drop for FileWriter {
    fn drop(&mut self) {
        // SAFETY: It is ours.
        unsafe { ffi::rocksdb_sstfilewriter_destroy(self.0) }
    }
}
