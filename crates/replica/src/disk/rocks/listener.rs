//! Keeps RocksDB going after a compaction or a flush that could not read a file, or found no room for one. It would
//! otherwise refuse all later writes.
//!
//! Such a job has changed nothing, and is tried again. Every other error stays as fatal as it was, which
//! turning off the paranoid checks would not ensure. The Rust binding has no listeners, so this uses the C interface.

use std::ffi::{CStr, c_void};
use std::sync::Arc;

use librocksdb_sys as ffi;
use rocksdb::{AsRawPtr, Options};

use super::bad_files::{BadFileList, is_failed_read};
use crate::disk::full::is_lack_of_room;

/// `BackgroundErrorReason::kCompaction`.
const COMPACTION: u32 = 1;
/// `BackgroundErrorReason::kFlushNoWAL`. A flush reads its new file back.
const FLUSH: u32 = 5;

/// It also lists what compactions cannot read.
pub(super) fn outlast_failed_jobs(options: &mut Options, list: Arc<BadFileList>) {
    // SAFETY: The options take over the listener, and the listener this count of `list`, which `release` gives back.
    unsafe {
        let listener = ffi::rocksdb_eventlistener_create(
            Arc::into_raw(list).cast_mut().cast(),
            Some(release),
            Some(ignore_of_db),
            Some(ignore_of_db),
            Some(ignore_of_db),
            Some(ignore_of_db),
            Some(ignore),
            Some(ignore),
            Some(ignore_of_db),
            Some(on_error),
            Some(ignore),
            Some(ignore),
        );
        ffi::rocksdb_options_add_eventlistener(options.as_raw_ptr(), listener);
    }
}

unsafe extern "C" fn on_error(list: *mut c_void, reason: u32, status: *mut ffi::rocksdb_status_ptr_t) {
    let mut error = std::ptr::null_mut();
    // SAFETY: The listener keeps `list` alive, `status` lasts for this call, and `error` is a copy that is ours to free.
    unsafe {
        ffi::rocksdb_status_ptr_get_error(status, &mut error);
        let text = if error.is_null() { c"" } else { CStr::from_ptr(error) }.to_string_lossy();
        // The manifest's errors can come for the same reasons.
        let lacks_room = is_lack_of_room(&text) && text.contains(".sst");
        if reason == COMPACTION && (*list.cast::<BadFileList>()).note(&text)
            || [COMPACTION, FLUSH].contains(&reason) && (is_failed_read(&text) || lacks_room)
        {
            ffi::rocksdb_reset_status(status);
        }
        ffi::rocksdb_free(error.cast());
    }
}

unsafe extern "C" fn release(list: *mut c_void) {
    // SAFETY: It came from `Arc::into_raw`, and a listener is destroyed once.
    drop(unsafe { Arc::from_raw(list.cast::<BadFileList>()) });
}

extern "C" fn ignore<T>(_: *mut c_void, _: *const T) {}

extern "C" fn ignore_of_db<T>(_: *mut c_void, _: *mut ffi::rocksdb_t, _: *const T) {}
