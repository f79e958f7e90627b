//! Calls of RocksDB's C interface that the Rust binding lacks.

use std::ffi::{CStr, CString, c_char};
use std::os::unix::ffi::OsStrExt;
use std::path::Path;
use std::ptr::{null, null_mut};

use librocksdb_sys as ffi;
use rocksdb::{AsRawPtr, DB, LiveFile};

/// `call` may leave a text from RocksDB in its argument.
fn checked(call: impl FnOnce(*mut *mut c_char)) -> Result<(), String> {
    let mut error = null_mut();
    call(&mut error);
    // SAFETY: The text ends in a zero, and is ours to free.
    unsafe {
        let result =
            if error.is_null() { Ok(()) } else { Err(CStr::from_ptr(error).to_string_lossy().into()) };
        ffi::rocksdb_free(error.cast());
        result
    }
}

/// Within its level.
pub fn rewrite_file(db: &DB, file: &LiveFile) -> Result<(), String> {
    let name = CString::new(&*file.name).map_err(|it| it.to_string())?;
    // SAFETY: The name outlives the call, and each null stands for a default.
    checked(|error| unsafe {
        ffi::rocksdb_compact_files(
            db.as_raw_ptr(),
            null(),
            &name.as_ptr(),
            1,
            file.level,
            0,
            null_mut(),
            null_mut(),
            null_mut(),
            error,
        )
    })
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
