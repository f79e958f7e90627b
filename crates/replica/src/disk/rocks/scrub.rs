//! Reads rows as the disk has them.
//!
//! The engine's own reads would be answered from its cache or the kernel's. So this reads a [`Frozen`] state.
//! Every block that it reads is checked against its checksum.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rocksdb::{DB, ReadOptions};
use tidewell_model::ShardId;
use tidewell_model::storage::ReadError;

use super::bad_files::is_damage;
use super::frozen::{Frozen, open_unused};
use super::keys::{bounded, end_key, row_key};
use super::{Rocks, group_of_record, record_rows};
use crate::command::Territory;
use crate::disk::DataFolder;
use crate::disk::blame::Unread;
use crate::spoilt::{self, SPOILT};

const STEP_BYTES: u64 = 256 << 10;
/// It then looks anew which files there are, and lets go of those that compaction has deleted.
const BYTES_PER_OPENING: u64 = 64 << 20;
const ATTEMPTS: usize = 8;
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// All the records of a state that is not open, or none if one cannot be read.
pub fn read_records(folder: &DataFolder) -> Vec<(ShardId, Bytes)> {
    let read = |db: DB| {
        let decode = |(key, record): (Box<[u8]>, Box<[u8]>)| Some((group_of_record(&key)?, record.into()));
        record_rows(&db).map(|row| decode(row.ok()?)).collect()
    };
    // The binding would create the folder.
    let state = Some(folder.state_path()).filter(|state| state.exists());
    let records = state.and_then(|state| open_unused(&state, false).ok()).and_then(read);
    records.or_else(|| super::last_records::read(&folder.state_path())).unwrap_or_default()
}

/// Repeats a read of the linked files until it succeeds or meets the same damage again. A file that compaction has just
/// deleted fails too, but not after the next opening.
pub(super) fn confirmed<T>(mut read: impl FnMut() -> Result<T, String>) -> Result<T, Unread> {
    let mut errors = Vec::new();
    loop {
        match read() {
            Ok(value) => return Ok(value),
            Err(error) if errors.contains(&error) && is_damage(&error) => {
                return Err(Unread::Damaged(ReadError(error)));
            }
            Err(error) if errors.len() == ATTEMPTS => return Err(Unread::Hindered(error)),
            Err(error) => errors.push(error),
        }
        std::thread::sleep(RETRY_PAUSE);
    }
}

pub struct Rereader {
    rocks: Arc<Rocks>,
    /// With the bytes that have been read through it.
    opened: Option<(Frozen, u64)>,
}

impl Rereader {
    pub fn new(rocks: Arc<Rocks>) -> Self {
        Self { rocks, opened: None }
    }

    /// Succeeds only if it has read every row. `pace` is told of the bytes as they are read.
    pub fn reread(&mut self, territory: Territory, pace: &impl Fn(u64)) -> Result<(), Unread> {
        for table in territory.tables(self.rocks.periods()) {
            let (mut next, end) =
                (row_key(table, territory.start()).to_vec(), end_key(table, territory.end()));
            while !confirmed(|| self.read_on(&mut next, &end, pace)).inspect_err(|why| {
                if let Unread::Damaged(error) = why {
                    self.rocks.bad_files.note(&error.0);
                }
            })? {}
        }
        Ok(())
    }

    /// Says whether it has come to the end. Otherwise it leaves `next` at the row to go on from.
    fn read_on(&mut self, next: &mut Vec<u8>, end: &[u8], pace: &impl Fn(u64)) -> Result<bool, String> {
        let (frozen, mut bytes) =
            self.opened.take().map_or_else(|| Frozen::open(&self.rocks.folder).map(|it| (it, 0)), Ok)?;
        let mut options = bounded(ReadOptions::default(), next, end);
        options.fill_cache(false);
        let (mut rows, mut paced) = (frozen.db.raw_iterator_opt(options), bytes);
        rows.seek(&next);
        while let Some((key, value)) = rows.item() {
            if bytes - paced >= STEP_BYTES {
                pace(bytes - std::mem::replace(&mut paced, bytes));
                key.clone_into(next);
                if bytes >= BYTES_PER_OPENING {
                    return Ok(false);
                }
            }
            if value == SPOILT {
                return Err(format!("Corruption: {}", spoilt::error().0));
            }
            bytes += (key.len() + value.len()) as u64;
            rows.next();
        }
        rows.status().map_err(|error| frozen.describe(&error))?;
        drop(rows);
        pace(bytes - paced);
        self.opened = Some((frozen, bytes));
        Ok(true)
    }
}
