//! Writes an earlier release's files anew, so that nothing which has been replaced or deleted stays readable in them.
//!
//! Release 0.1.0 stored secrets as plain text. Leaders replace those rows, and a wipe waits until this store holds
//! none of them, in its log or in its state. Each step that writes begins only if the disk has room for it.

use std::fs;
use std::sync::Arc;

use tidewell_model::storage::{ReadError, Scan, Table, View};

use super::folder::bytes_in;
use super::rocks::{self, Rocks};
use super::tuning::LARGEST_BUFFER_BYTES;
use super::{DataFolder, Disk, DiskLog};
use crate::command::Rows;
use crate::{Log, WriteError};

const STEP_BYTES: usize = 1 << 20;
/// The first round ends in a file that is used again, and whose old bytes go only when it is closed.
const LOG_ROUNDS: u8 = 2;

/// Where a wipe stands after a step.
#[derive(Debug, PartialEq)]
pub enum Wipe {
    GoesOn,
    /// Of the engine.
    AwaitsFlush,
    /// For so many free bytes beyond the reserve.
    AwaitsRoom(u64),
    Done,
}

pub struct Wiper {
    log: Arc<DiskLog>,
    rocks: Arc<Rocks>,
    is_unwanted: fn(Table, &[u8], &[u8]) -> bool,
    /// The first state that was seen without such rows.
    clean_from: Option<u64>,
    log_rounds: u8,
}

impl Wiper {
    /// The free bytes that all steps need together, for a folder that an earlier release can still open. It changes nothing.
    pub fn room_for_upgrade(folder: &DataFolder) -> Option<u64> {
        folder.is_of_first_format().then(|| {
            let log = bytes_in(&folder.log_path());
            2 * log.min(LARGEST_BUFFER_BYTES as u64)
                + DiskLog::room_to_rewrite(log.min(DiskLog::SHORT_BYTES))
                + rocks::room_to_rewrite(&folder.state_path()).unwrap_or(0)
        })
    }

    /// `None` if the folder needs none. `is_unwanted` judges a row by its table, key and value.
    pub fn of(disk: &Disk, is_unwanted: fn(Table, &[u8], &[u8]) -> bool) -> std::io::Result<Option<Self>> {
        let (log, rocks) = (disk.log.clone(), disk.engine.rocks.clone());
        Ok(log.folder().is_unwiped()?.then_some(Self {
            log,
            rocks,
            is_unwanted,
            clean_from: None,
            log_rounds: 0,
        }))
    }

    /// Takes at most one step. `room` tells the free bytes beyond the disk's reserve. After an error the store must stop.
    pub fn step(&mut self, room: impl Fn() -> u64) -> Result<Wipe, WriteError> {
        // Damage is the scrub's to deal with.
        let Ok((is_log_clean, log_bytes)) = self.weigh_log() else { return Ok(Wipe::GoesOn) };
        let lacks = |bytes: u64| (room() < bytes).then_some(Wipe::AwaitsRoom(bytes));
        let flush = || lacks(log_bytes.min(LARGEST_BUFFER_BYTES as u64)).unwrap_or(Wipe::AwaitsFlush);
        if !is_log_clean {
            (self.clean_from, self.log_rounds) = (None, 0);
            return Ok(flush());
        }
        if self.clean_from.is_none() {
            let is_clean = self.is_state_clean().unwrap_or(false);
            self.clean_from = is_clean.then(|| self.rocks.sequence());
        }
        if self.clean_from.is_none_or(|sequence| self.rocks.has_snapshot_before(sequence)) {
            return Ok(flush());
        }
        // The log goes first, since that frees the files of its cut entries.
        if self.log_rounds < LOG_ROUNDS {
            return match lacks(DiskLog::room_to_rewrite(log_bytes)) {
                // Flushes shorten it. But each brings a compaction nearer, which needs room too.
                Some(_) if log_bytes > DiskLog::SHORT_BYTES => Ok(flush()),
                Some(wait) => Ok(wait),
                None => self.rewrite_log().map(|()| Wipe::GoesOn),
            };
        }
        match lacks(self.rocks.room_to_rewrite()) {
            Some(wait) => Ok(wait),
            None if self.rocks.rewrite() => {
                self.log.folder().note_wiped().map(|()| Wipe::Done).map_err(failed)
            }
            None => Ok(Wipe::GoesOn),
        }
    }

    fn rewrite_log(&mut self) -> Result<(), WriteError> {
        let files = fs::read_dir(self.log.folder().log_path()).map_err(failed)?;
        let files: Result<Vec<_>, _> = files.map(|file| file.map(|file| file.path())).collect();
        let mut files = files.map_err(failed)?;
        files.retain(|file| file.extension().is_some());
        self.log_rounds += u8::from(self.log.rewrite_without(&files)?);
        Ok(())
    }

    /// Whether its entries are without such rows, and their bytes.
    fn weigh_log(&self) -> Result<(bool, u64), ReadError> {
        let (mut is_clean, mut bytes) = (true, 0);
        for stored in self.log.groups()? {
            let Some((mut next, last)) = self.log.span(stored.group) else { continue };
            // What has been cut meanwhile is no longer there.
            while let Some(first) =
                self.log.span(stored.group).map(|span| span.0.max(next)).filter(|&it| it <= last)
            {
                let entries = self.log.entries(stored.group, first, last + 1, STEP_BYTES)?;
                let mut rows = entries.iter().filter_map(|entry| Rows::of(&entry.data)).flatten();
                is_clean &= !rows
                    .any(|row| row.value.is_some_and(|value| (self.is_unwanted)(row.table, row.key, value)));
                bytes += DiskLog::stored_bytes(&entries);
                next = first + entries.len() as u64;
            }
        }
        Ok((is_clean, bytes))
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

fn failed(error: std::io::Error) -> WriteError {
    WriteError(format!("wiping: {error}"))
}
