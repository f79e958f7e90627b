//! Writes an earlier release's files anew, so that nothing which has been replaced or deleted stays readable in them.
//!
//! Release 0.1.0 stored secrets as plain text. Leaders replace those rows, and a wipe waits until this store holds
//! none of them, in its log or in its state.

use std::fs;
use std::sync::Arc;

use tidewell_model::storage::{ReadError, Scan, Table, View};

use super::rocks::Rocks;
use super::{Disk, DiskLog};
use crate::command::Rows;
use crate::{Log, WriteError};

const STEP_BYTES: usize = 1 << 20;

pub struct Wiper {
    log: Arc<DiskLog>,
    rocks: Arc<Rocks>,
    is_unwanted: fn(Table, &[u8], &[u8]) -> bool,
    /// The first state that was seen without such rows.
    clean_from: Option<u64>,
}

impl Wiper {
    /// `None` if the folder needs none. `is_unwanted` judges a row by its table, key and value.
    pub fn of(disk: &Disk, is_unwanted: fn(Table, &[u8], &[u8]) -> bool) -> std::io::Result<Option<Self>> {
        let (log, rocks) = (disk.log.clone(), disk.engine.rocks.clone());
        Ok(log.folder().is_unwiped()?.then_some(Self { log, rocks, is_unwanted, clean_from: None }))
    }

    /// Returns whether it is done. If not, flushes of the engine bring that nearer. After an error the store must stop.
    pub fn try_to_wipe(&mut self) -> Result<bool, WriteError> {
        // Damage is the scrub's to deal with.
        if !self.is_log_clean().unwrap_or(false) {
            return Ok(false);
        }
        if self.clean_from.is_none() {
            let is_clean = self.is_state_clean().unwrap_or(false);
            self.clean_from = is_clean.then(|| self.rocks.sequence());
        }
        if !self.clean_from.is_some_and(|sequence| self.rocks.rewrite_without_history_before(sequence)) {
            return Ok(false);
        }
        let failed = |error| WriteError(format!("wiping: {error}"));
        let folder = self.log.folder();
        // The first round ends in a file that is used again, and whose old bytes go only when it is closed.
        for _ in 0..2 {
            let files = fs::read_dir(folder.log_path()).map_err(failed)?;
            let files: Result<Vec<_>, _> = files.map(|file| file.map(|file| file.path())).collect();
            let mut files = files.map_err(failed)?;
            files.retain(|file| file.extension().is_some());
            self.log.rewrite_without(&files)?;
        }
        folder.note_wiped().map_err(failed)?;
        Ok(true)
    }

    fn is_log_clean(&self) -> Result<bool, ReadError> {
        for stored in self.log.groups()? {
            let Some((mut next, last)) = self.log.span(stored.group) else { continue };
            // What has been cut meanwhile is no longer there.
            while let Some(first) =
                self.log.span(stored.group).map(|span| span.0.max(next)).filter(|&it| it <= last)
            {
                let entries = self.log.entries(stored.group, first, last + 1, STEP_BYTES)?;
                let mut rows = entries.iter().filter_map(|entry| Rows::of(&entry.data)).flatten();
                if rows
                    .any(|row| row.value.is_some_and(|value| (self.is_unwanted)(row.table, row.key, value)))
                {
                    return Ok(false);
                }
                next = first + entries.len() as u64;
            }
        }
        Ok(true)
    }

    fn is_state_clean(&self) -> Result<bool, ReadError> {
        let (state, mut is_clean) = (self.rocks.snapshot(), true);
        for table in Table::OF_SHARDS {
            state.scan(Scan { table, start: &[], end: None, reverse: false }, &mut |key, value| {
                is_clean &= !(self.is_unwanted)(table, key, value);
                is_clean
            })?;
        }
        Ok(is_clean)
    }
}
