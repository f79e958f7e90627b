//! Tells whether a failed read speaks against the disk.
//!
//! Disks and file systems have many names for damage: a bad sector is `EIO` through the page cache, and `ENODATA` past it.
//! So this lists the causes that lie with the process or its setup, and all others are damage.

use std::io;

use libc::{EACCES, EAGAIN, EINTR, EINVAL, EMFILE, ENFILE, ENOMEM, EPERM};
use tidewell_model::storage::ReadError;

/// A file system without direct I/O gives `EINVAL`.
const NOT_THE_DISKS: [i32; 8] = [ENOMEM, EMFILE, ENFILE, EAGAIN, EINTR, EACCES, EPERM, EINVAL];

/// Why the scrub has not read something to its end.
pub enum Unread {
    Damaged(ReadError),
    /// By something that says nothing against the disk, such as a lack of memory.
    Hindered(String),
}

/// It goes by the error's text, since RocksDB keeps no number.
pub(super) fn blames_the_disk(error: &str) -> bool {
    !NOT_THE_DISKS.into_iter().any(|errno| {
        let text = io::Error::from_raw_os_error(errno).to_string();
        error.contains(text.trim_end_matches(&format!(" (os error {errno})")))
    })
}
