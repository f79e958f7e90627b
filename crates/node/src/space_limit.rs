//! What one space may store. By default that follows the cluster's smallest disk, which can change under a running node.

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

    pub fn measure_disk(&self) -> io::Result<u64> {
        let volume = rustix::fs::statvfs(&self.folder)?;
        Ok(volume.f_blocks * volume.f_frsize)
    }

    pub fn by(&self, disk_bytes: u64) -> u64 {
        self.given.map_or(disk_bytes / SPACES_TO_FILL_A_DISK, |given| given.as_u64())
    }
}
