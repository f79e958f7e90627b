//! The start of a store that cannot fetch what its log has lost.
//!
//! Other copies notice the same losses in [`Replicas::open`](crate::Replicas::open), and recover. Neither goes by the log's
//! files, so it does not matter how those were harmed, or whether they have a note.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::{fs, io};

use tidewell_model::storage::ReadError;

use super::{DataFolder, Disk, DiskLog, OpenError};
use crate::group_log::{GroupLog, LogState};
use crate::layout::{Record, decode_stored};
use crate::marker::{Marker, Stamper, is_bookkeeping};
use crate::{Engine, Log};

/// An operator makes this file, and it counts for one start.
const CONSENT: &str = "ACCEPT_LOSS";

impl Disk {
    /// Like [`Disk::open`], but a log that lacks anything that its copies need is corrupt. It can then still be mended.
    pub fn open_only_copy(folder: &Arc<DataFolder>, memory_bytes: usize) -> Result<Disk, OpenError> {
        match fs::remove_file(folder.path().join(CONSENT)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            removed => {
                removed.and_then(|()| DiskLog::forget_note(folder))?;
                tracing::warn!("starting with whatever the log still has, as {CONSENT} allows");
                return Disk::open(folder, memory_bytes);
            }
        }
        let disk = Disk::open_untidied(folder, memory_bytes)?;
        disk.check_log().map_err(|lack| OpenError::Corrupt(format!("log: {}", lack.0)))?;
        disk.log.tidy().map(|()| disk)
    }

    fn check_log(&self) -> Result<(), ReadError> {
        let (groups, mut stamper) = (self.log.groups()?, Stamper::new(Marker::default(), 0));
        if stamper.note_stored(&groups)?.is_some_and(|stamp| !stamper.adds_up_to(stamp)) {
            return Err(ReadError("it lacks records that were synced, so a file is missing or short".into()));
        }
        let records = BTreeMap::from_iter(self.engine.records()?);
        for stored in groups.iter().filter(|stored| !is_bookkeeping(stored.group)) {
            let (id, last_index) = (stored.group, stored.last_index.unwrap_or(0));
            let base = decode_stored::<LogState>(id, &stored.state)?.base;
            let record = records.get(&id).map_or(Ok(Record::BLANK), |record| decode_stored(id, record))?;
            let applied = if record.applied.index < base.index { base } else { record.applied };
            GroupLog::load(id, self.log.clone(), base, applied, last_index)?;
        }
        Ok(())
    }
}
