//! The free disk that a store keeps for its log, its compactions and the work that it has accepted.

use std::path::{Path, PathBuf};

use bytesize::ByteSize;

const MOST_BY_DEFAULT: u64 = 4 << 30;

pub struct Reserve {
    folder: PathBuf,
    bytes: Option<ByteSize>,
    is_touched: bool,
    room_to_fetch: u64,
}

impl Reserve {
    pub fn new(folder: &Path, bytes: Option<ByteSize>) -> Self {
        Self { folder: folder.into(), bytes, is_touched: false, room_to_fetch: u64::MAX }
    }

    /// The free bytes beyond the reserve. A disk that cannot be measured is left to fail a write.
    pub fn room(&mut self) -> Option<u64> {
        let Ok(volume) = rustix::fs::statvfs(&self.folder) else { return self.is_touched.then_some(0) };
        let (free, size) = (volume.f_bavail * volume.f_frsize, volume.f_blocks * volume.f_frsize);
        let usual = MOST_BY_DEFAULT.min(size / 10);
        let reserve = self.bytes.map_or(usual, |bytes| bytes.as_u64());
        let room_to_fetch = free.saturating_sub(reserve.min(usual) / 2);
        if room_to_fetch == 0 && self.room_to_fetch > 0 {
            tracing::error!(free, "the disk is too full for its copies to fetch rows");
        }
        self.room_to_fetch = room_to_fetch;
        match (std::mem::replace(&mut self.is_touched, free <= reserve), self.is_touched) {
            (false, true) => {
                tracing::error!(free, reserve, "the disk is nearly full, so its shards refuse new data")
            }
            (true, false) => tracing::info!(free, reserve, "the disk has room again"),
            _ => {}
        }
        Some(free.saturating_sub(reserve))
    }

    /// The bytes that copies may take to catch up, as last measured.
    pub fn room_to_fetch(&self) -> u64 {
        self.room_to_fetch
    }
}
