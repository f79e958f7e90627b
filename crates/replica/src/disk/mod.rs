//! The log and the engine on a real disk: raft-engine and RocksDB, in one data folder.
//!
//! Damage is found in one of three ways. What cannot be opened is [`OpenError::Corrupt`]. What fails its
//! checksum later is a read error, never an absence. But a damaged end of the log or of RocksDB's manifest
//! looks just like a write torn by a crash, and is cut off. The folder is then an older copy of itself,
//! whose state may be ahead of its log or behind its start, and the replica's recovery must cover that.

mod buffer;
mod engine;
mod entries;
mod folder;
mod label;
mod layers;
mod leisure;
mod log;
mod outline;
mod panics;
mod purge;
mod reclaim;
mod rocks;
mod spares;
mod tuning;
mod worker;
mod write_back;

use std::sync::Arc;

pub use engine::DiskEngine;
pub use folder::{DataFolder, OpenError};
pub use layers::DiskSnapshot;
pub use log::DiskLog;
pub use panics::is_panic_caught;

/// The folder stays locked for as long as either part lives.
pub struct Disk {
    pub log: Arc<DiskLog>,
    pub engine: DiskEngine,
}

impl Disk {
    /// Opens what the folder holds, or starts it empty. Caches and write buffers keep to about `memory_bytes`.
    pub fn open(folder: &Arc<DataFolder>, memory_bytes: usize) -> Result<Disk, OpenError> {
        let fresh = folder.is_fresh()?;
        folder.raise_format()?;
        let log = Arc::new(DiskLog::open(folder, fresh)?);
        let engine = DiskEngine::open(folder, fresh, memory_bytes)?;
        if fresh {
            folder.write_label()?;
        }
        Ok(Disk { log, engine })
    }

    /// Like [`Disk::open`], but sets a corrupt folder aside and starts empty.
    pub fn open_or_reset(folder: &Arc<DataFolder>, memory_bytes: usize) -> Result<Disk, OpenError> {
        match Disk::open(folder, memory_bytes) {
            Err(error @ OpenError::Corrupt(_)) => {
                let kept_in = folder.set_aside()?;
                tracing::error!(%error, kept_in = %kept_in.display(), "starting empty");
                Disk::open(folder, memory_bytes)
            }
            result => result,
        }
    }
}
