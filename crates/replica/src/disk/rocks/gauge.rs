//! How far compaction is behind, for an operator.

use std::sync::Arc;

use super::Rocks;
use super::files::bytes_of;
use crate::disk::Disk;

/// Any thread may read it, so that the store's own need not.
pub struct CompactionGauge(Arc<Rocks>);

impl CompactionGauge {
    pub fn of(disk: &Disk) -> Self {
        Self(disk.engine.rocks.clone())
    }

    pub fn debt_bytes(&self) -> u64 {
        bytes_of(&self.0.files().new)
    }

    pub fn claimed_bytes(&self) -> u64 {
        self.0.room_to_compact()
    }

    pub fn waiting_files(&self) -> u64 {
        self.0.files().new.len() as u64
    }
}
