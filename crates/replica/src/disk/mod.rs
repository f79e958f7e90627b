//! The log and the engine on a real disk: raft-engine and RocksDB, in one data folder.
//!
//! Damage is a wrong checksum, a missing file, or a read that [the disk keeps failing](blame). A start reports it as
//! [`OpenError::Corrupt`] before it changes the part, and a read as an error, never an absence. The [`Scrubber`] makes
//! the checks of both. Only a loss of power can make damage to the very last writes pass for a torn end. The folder is then
//! an older copy of itself, whose state may be ahead of its log or behind its start, and the replica's recovery must cover that.

mod blame;
mod buffer;
mod engine;
mod entries;
mod folder;
mod full;
mod give_up;
mod identity;
mod importer;
mod label;
mod layers;
mod leisure;
mod log;
mod only_copy;
mod outline;
mod pace;
mod page_cache;
mod panics;
mod purge;
mod recheck;
mod reclaim;
mod rocks;
mod salvage;
mod scrub;
mod throttle;
mod tombstones;
mod tuning;
mod unread_copies;
mod unread_log;
mod volumes;
mod vouch;
mod wipe;
mod worker;
mod write_back;

use std::sync::Arc;

pub use engine::DiskEngine;
pub use folder::{DataFolder, OpenError};
pub use full::{is_lack_of_room, room_lacking_to_start};
pub use give_up::BadFiles;
pub use layers::DiskSnapshot;
pub use log::DiskLog;
pub use panics::is_panic_caught;
pub use recheck::Rechecker;
pub use rocks::{CompactionGauge, from_memory};
pub use salvage::SalvageError;
pub use scrub::{Copies, ScrubCounts, Scrubber};
pub use vouch::Voucher;
pub use wipe::{Wipe, Wiper};

use self::folder::Damage;
use self::rocks::Rocks;
use self::tuning::Budget;
use crate::{EngineWrite, records_without_rows};

/// The folder stays locked for as long as either part lives.
pub struct Disk {
    pub log: Arc<DiskLog>,
    pub engine: DiskEngine,
}

impl Disk {
    /// Opens what the folder holds, or starts it empty. Caches and write buffers keep to about `memory_bytes`.
    pub fn open(folder: &Arc<DataFolder>, memory_bytes: usize) -> Result<Disk, OpenError> {
        Disk::put_off_moving_back(folder)?;
        let disk = Disk::open_untidied(folder, memory_bytes, |_| Ok(()))?;
        disk.log.tidy().map(|()| disk)
    }

    /// A store that has stopped only to take something back is not corrupt.
    fn put_off_moving_back(folder: &DataFolder) -> Result<(), OpenError> {
        unread_log::put_off_moving_back(folder)?;
        folder.put_off_moving_back()
    }

    /// `check` sees the log before the state is opened, which deletes the files that it does not know.
    fn open_untidied(
        folder: &Arc<DataFolder>,
        memory_bytes: usize,
        check: impl FnOnce(&Arc<DiskLog>) -> Result<(), OpenError>,
    ) -> Result<Disk, OpenError> {
        let fresh = folder.is_fresh()?;
        if !fresh && full::free_bytes(folder.path()) < full::START_BYTES {
            // What is wrong with the state is found again when that is opened.
            rocks::remove_leftovers(folder).ok();
        }
        folder.raise_format()?;
        if !fresh && matches!(DiskLog::check_note(folder), Err(OpenError::Corrupt(_))) {
            // The log may have lost its end, and is about to get a new note.
            folder.void_identity()?;
        }
        let log = Arc::new(DiskLog::open(folder)?);
        if !fresh {
            check(&log)?;
        }
        let engine = DiskEngine::open(folder, fresh, memory_bytes)?;
        if fresh {
            folder.write_label()?;
        }
        folder.note_owner();
        folder.note_volumes()?;
        Ok(Disk { log, engine })
    }

    /// Like [`Disk::open`], but sets aside what is corrupt, and starts without it.
    pub fn open_or_reset(folder: &Arc<DataFolder>, memory_bytes: usize) -> Result<Disk, OpenError> {
        unread_log::move_back_if_wanted(folder, memory_bytes)?;
        if folder.move_back_if_wanted()? {
            tracing::warn!("the state that was set aside is sound, and has been moved back");
        }
        let open = || match Disk::open(folder, memory_bytes) {
            Err(error) if Damage::InRows.explains(&error) => {
                Disk::reset_state(folder, memory_bytes, &error)?;
                Disk::open(folder, memory_bytes)
            }
            result => result,
        };
        match open() {
            Err(error @ OpenError::Corrupt(_)) if !Damage::InRows.explains(&error) => {
                unread_log::unmark_if_overtaken(folder)?;
                let kept_in = folder.set_aside()?;
                unread_log::mark_if_unread(&kept_in, &error)?;
                tracing::error!(%error, kept_in = %kept_in.display(), "starting empty");
                Disk::open(folder, memory_bytes)
            }
            result => result,
        }
    }

    /// The log holds all that the store has promised. So any number of stores may do this at once, while one has the rows.
    fn reset_state(
        folder: &Arc<DataFolder>,
        memory_bytes: usize,
        error: &OpenError,
    ) -> Result<(), OpenError> {
        folder.raise_format()?;
        // Without its record a copy recovers too, but waits for all voters.
        let records = records_without_rows(rocks::read_records(folder));
        let kept_in = folder.set_state_aside(|| {
            let rocks = Rocks::open(folder, true, &Budget::of(memory_bytes))?;
            let writes = records.iter().map(|(group, record)| EngineWrite::Record { group: *group, record });
            Ok(rocks.write(writes).map_err(std::io::Error::other)?)
        })?;
        tracing::error!(%error, kept_in = %kept_in.display(), "the state is corrupt, and will be fetched from the other copies");
        Ok(())
    }
}
