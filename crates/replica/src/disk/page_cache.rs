//! Has the kernel answer reads with what the disk holds.
//!
//! Linux marks the pages of a failed sync as clean, and reports the failure once. They can then be read for as long as
//! they stay cached, and every later sync succeeds without writing them.

use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::os::fd::AsRawFd;
use std::os::unix::fs::FileExt;
use std::path::Path;

use super::blame::patiently;

/// Afterwards, whatever is read of the folder's own files and of their names is durable.
pub(super) fn settle(folder: &Path) -> io::Result<()> {
    let Some(handle) = open(folder)? else { return Ok(()) };
    for entry in fs::read_dir(folder)? {
        let entry = entry?;
        let path = entry.path();
        // A file of rows is used only once its sync has succeeded, and is never written again.
        if (entry.file_type()?.is_file() || path.is_file())
            && path.extension().is_none_or(|it| it != "sst")
            && let Some(file) = open(&path)?
        {
            let settled = file.sync_all().and_then(|()| forget(&file));
            settled.map_err(|error| io::Error::new(error.kind(), format!("{}: {error}", path.display())))?;
        }
    }
    handle.sync_all()
}

/// Drops the file's clean pages.
pub(super) fn forget(file: &File) -> io::Result<()> {
    // SAFETY: It takes no pointer. It goes through the C library so that tests can stand in for the kernel.
    match unsafe { libc::posix_fadvise(file.as_raw_fd(), 0, 0, libc::POSIX_FADV_DONTNEED) } {
        0 => Ok(()),
        errno => Err(io::Error::from_raw_os_error(errno)),
    }
}

/// Reads a file from the disk to its end, and hands each piece to `take`.
pub(super) fn read_past(path: &Path, mut take: impl FnMut(&[u8])) -> io::Result<()> {
    let (file, mut piece, mut at) = (File::open(path)?, vec![0; 256 << 10], 0);
    forget(&file)?;
    while let bytes @ 1.. =
        patiently(|| file.read_at(&mut piece, at), |it| it.kind() == ErrorKind::OutOfMemory)?
    {
        take(&piece[..bytes]);
        at += bytes as u64;
    }
    Ok(())
}

/// A small file, as the disk has it.
pub(super) fn bytes_on_disk(path: &Path) -> io::Result<Vec<u8>> {
    let mut bytes = Vec::new();
    read_past(path, |piece| bytes.extend(piece)).map(|()| bytes)
}

/// What is out of reach cannot be read either, and is for its reader to judge.
fn open(path: &Path) -> io::Result<Option<File>> {
    match File::open(path) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::PermissionDenied) => Ok(None),
        file => file.map(Some),
    }
}
