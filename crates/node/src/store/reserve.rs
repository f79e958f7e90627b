//! The free disk that a store keeps for its log, its compactions and the work that it has accepted.

use std::path::{Path, PathBuf};

use bytesize::ByteSize;

const MOST_BY_DEFAULT: u64 = 4 << 30;

pub struct Reserve {
    folder: PathBuf,
    bytes: Option<ByteSize>,
    is_touched: bool,
    is_spent: bool,
}

impl Reserve {
    pub fn new(folder: &Path, bytes: Option<ByteSize>) -> Self {
        Self { folder: folder.into(), bytes, is_touched: false, is_spent: false }
    }

    /// The free bytes beyond the reserve. A disk that cannot be measured is left to fail a write.
    pub fn room(&mut self) -> Option<u64> {
        let Ok(volume) = rustix::fs::statvfs(&self.folder) else { return self.is_touched.then_some(0) };
        let (free, size) = (volume.f_bavail * volume.f_frsize, volume.f_blocks * volume.f_frsize);
        let usual = MOST_BY_DEFAULT.min(size / 10);
        let reserve = self.bytes.map_or(usual, |bytes| bytes.as_u64());
        let is_spent = free <= reserve.min(usual) / 2;
        if is_spent && !self.is_spent {
            tracing::error!(free, "the disk is too full for its copies to fetch rows");
        }
        self.is_spent = is_spent;
        match (std::mem::replace(&mut self.is_touched, free <= reserve), self.is_touched) {
            (false, true) => {
                tracing::error!(free, reserve, "the disk is nearly full, so its shards refuse new data")
            }
            (true, false) => tracing::info!(free, reserve, "the disk has room again"),
            _ => {}
        }
        Some(free.saturating_sub(reserve))
    }

    /// Whether, when last measured, the part was used up that copies may take to catch up.
    pub fn is_spent(&self) -> bool {
        self.is_spent
    }
}
