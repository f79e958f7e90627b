//! What one space may store. By default that follows the size of the disk, which can change under a running node.

use std::io;
use std::path::{Path, PathBuf};

use bytesize::ByteSize;

use crate::Options;

const SPACES_TO_FILL_A_DISK: u64 = 5;

pub(crate) struct SpaceLimit {
    given: Option<ByteSize>,
    folder: PathBuf,
}

impl SpaceLimit {
    pub fn new(options: &Options, folder: &Path) -> Self {
        Self { given: options.space_size, folder: folder.into() }
    }

    pub fn measure(&self) -> io::Result<u64> {
        if let Some(given) = self.given {
            return Ok(given.as_u64());
        }
        let volume = rustix::fs::statvfs(&self.folder)?;
        Ok(volume.f_blocks * volume.f_frsize / SPACES_TO_FILL_A_DISK)
    }
}
