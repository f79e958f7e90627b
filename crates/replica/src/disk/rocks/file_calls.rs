//! Calls of RocksDB's C interface that the Rust binding lacks.

use std::ffi::{CStr, CString, c_char};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::ptr::null_mut;

use librocksdb_sys as ffi;
use rocksdb::{AsRawPtr, DB};

use super::plan::Job;

unsafe extern "C" {
    fn tidewell_abort_compactions(db: *mut ffi::rocksdb_t);
    fn tidewell_resume_compactions(db: *mut ffi::rocksdb_t);
}

/// `call` may leave a text from RocksDB in its argument.
pub fn checked(call: impl FnOnce(*mut *mut c_char)) -> Result<(), String> {
    let mut error = null_mut();
    call(&mut error);
    if error.is_null() {
        return Ok(());
    }
    // SAFETY: The text ends in a zero, and is ours to free.
    unsafe {
        let text = CStr::from_ptr(error).to_string_lossy().into();
        ffi::rocksdb_free(error.cast());
        Err(text)
    }
}

/// On this thread and up to `helpers` more. RocksDB adds any file that the job must not leave out.
pub fn compact_files(db: &DB, job: &Job, helpers: u32) -> Result<(), String> {
    let names: Result<Vec<_>, _> = job.files.iter().map(|name| CString::new(&**name)).collect();
    let names = names.map_err(|it| it.to_string())?;
    let starts = Vec::from_iter(names.iter().map(|name| name.as_ptr()));
    // SAFETY: The names outlive the call, the options are destroyed once, after it, and each null declines a result.
    checked(|error| unsafe {
        let options = ffi::rocksdb_compaction_options_create();
        ffi::rocksdb_compaction_options_set_output_file_size_limit(options, job.file_bytes);
        ffi::rocksdb_compaction_options_set_max_subcompactions(options, 1 + helpers);
        ffi::rocksdb_compaction_options_set_allow_trivial_move(options, job.is_move.into());
        ffi::rocksdb_compact_files(
            db.as_raw_ptr(),
            options,
            starts.as_ptr(),
            starts.len(),
            job.level,
            0,
            null_mut(),
            null_mut(),
            null_mut(),
            error,
        );
        ffi::rocksdb_compaction_options_destroy(options);
    })
}

/// The running compaction fails at once, and so does any that begins during `run`.
pub fn without_compactions<T>(db: &DB, run: impl FnOnce() -> T) -> T {
    // SAFETY: The database is open.
    unsafe { tidewell_abort_compactions(db.as_raw_ptr()) };
    let result = run();
    // SAFETY: Likewise.
    unsafe { tidewell_resume_compactions(db.as_raw_ptr()) };
    result
}

#[derive(Clone, Copy)]
pub struct Terms {
    pub is_only_at_the_bottom: bool,
    pub is_hidden_from_snapshots: bool,
}

/// Moves all the files in, or none. False if they cannot go to the bottom, and must.
pub fn add_files<'a>(db: &DB, paths: impl Iterator<Item = &'a Path>, terms: Terms) -> Result<bool, String> {
    let paths: Result<Vec<_>, _> = paths.map(|path| CString::new(path.as_os_str().as_bytes())).collect();
    let paths = paths.map_err(|it| it.to_string())?;
    let starts = Vec::from_iter(paths.iter().map(|path| path.as_ptr()));
    // SAFETY: The paths outlive the call, and the options are destroyed once, after it.
    let added = checked(|error| unsafe {
        let options = ffi::rocksdb_ingestexternalfileoptions_create();
        ffi::rocksdb_ingestexternalfileoptions_set_move_files(options, 1);
        ffi::rocksdb_ingestexternalfileoptions_set_snapshot_consistency(
            options,
            terms.is_hidden_from_snapshots.into(),
        );
        ffi::rocksdb_ingestexternalfileoptions_set_fail_if_not_bottommost_level(
            options,
            terms.is_only_at_the_bottom.into(),
        );
        ffi::rocksdb_ingest_external_file(db.as_raw_ptr(), starts.as_ptr(), starts.len(), options, error);
        ffi::rocksdb_ingestexternalfileoptions_destroy(options);
    });
    match added {
        Err(error) if error.starts_with("Operation failed. Try again") => Ok(false),
        added => added.map(|()| true),
    }
}
