//! Tells whether a failed read speaks against the disk, for a start, the scrub and an ordinary read alike.
//!
//! Disks and file systems have many names for damage: a bad sector is `EIO` through the page cache, and `ENODATA` past it.
//! So this lists the causes that lie with the process or its setup, and all others are damage.

use std::fmt::Display;
use std::io;
use std::time::Duration;

use libc::{EACCES, EAGAIN, EINTR, EINVAL, EISDIR, EMFILE, ENFILE, ENOMEM, EPERM};
use tidewell_model::storage::ReadError;

/// A file system without direct I/O gives `EINVAL`.
const NOT_THE_DISKS: [i32; 9] = [ENOMEM, EMFILE, ENFILE, EAGAIN, EINTR, EACCES, EPERM, EINVAL, EISDIR];
/// Before each repetition of a read that the disk has failed, where a part of the folder or the process is at stake.
pub(super) const PAUSES_BEFORE_A_LOSS_MS: &[u64] = &[10, 100, 1000, 2000];
const PAUSE: Duration = Duration::from_millis(50);
const ATTEMPTS_BETWEEN_ALARMS: u64 = 200;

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

/// For raft-engine, which keeps only the kind. A lack of open files shares its kind with `EIO`, but fails no read.
pub(super) fn is_hindrance(kind: io::ErrorKind) -> bool {
    let kind_of = |errno| io::Error::from_raw_os_error(errno).kind();
    kind != kind_of(libc::EIO) && NOT_THE_DISKS.map(kind_of).contains(&kind)
}

/// Repeats a read for as long as it `is_hindered`. Whoever got that error would give up sound data for it, while a
/// read that waits is only a slow disk.
pub(super) fn patiently<T, E: Display>(
    mut read: impl FnMut() -> Result<T, E>,
    is_hindered: impl Fn(&E) -> bool,
) -> Result<T, E> {
    let mut attempts: u64 = 0;
    loop {
        match read() {
            Err(error) if is_hindered(&error) => {
                if attempts.is_multiple_of(ATTEMPTS_BETWEEN_ALARMS) {
                    tracing::error!(%error, "a read fails through no fault of the disk, and is repeated");
                }
                attempts += 1;
                std::thread::sleep(PAUSE);
            }
            result => return result,
        }
    }
}

/// Repeats it for a few seconds while it fails as `may_pass`.
pub(super) fn outlasting<T, E: Display>(
    mut read: impl FnMut() -> Result<T, E>,
    may_pass: impl Fn(&E) -> bool,
) -> Result<T, E> {
    for &pause in PAUSES_BEFORE_A_LOSS_MS {
        match read() {
            Err(error) if may_pass(&error) => {
                tracing::warn!(%error, "the disk has failed a read, which is repeated");
                std::thread::sleep(Duration::from_millis(pause));
            }
            result => return result,
        }
    }
    read()
}

/// The same without end, for a write that needs a read. It is then only slow, and the other copies go on without it.
pub(super) fn until_it_reads<T, E: Display>(
    mut write: impl FnMut() -> Result<T, E>,
    is_failed_read: impl Fn(&E) -> bool,
) -> Result<T, E> {
    loop {
        match outlasting(&mut write, &is_failed_read) {
            Err(error) if is_failed_read(&error) => {}
            result => return result,
        }
    }
}

impl From<io::Error> for Unread {
    fn from(error: io::Error) -> Self {
        match error.to_string() {
            error if blames_the_disk(&error) => Self::Damaged(ReadError(error)),
            error => Self::Hindered(error),
        }
    }
}
