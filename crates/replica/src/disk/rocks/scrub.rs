//! Reads rows as the disk has them.
//!
//! The engine's own reads would be answered from its cache or the kernel's. So this opens the files a second time,
//! read-only and with direct I/O. Every block that it reads is checked against its checksum.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rocksdb::{DB, ErrorKind, ReadOptions};
use tidewell_model::ShardId;
use tidewell_model::storage::ReadError;

use super::keys::{bounded, end_key, row_key};
use super::{Rocks, group_of_record, record_rows};
use crate::command::Territory;
use crate::disk::DataFolder;
use crate::disk::tuning::{self, Budget};

const STEP_BYTES: u64 = 256 << 10;
/// It then looks anew which files there are, and lets go of those that compaction has deleted.
const BYTES_PER_OPENING: u64 = 64 << 20;
const OPEN_FILES: i32 = 128;
const ATTEMPTS: usize = 8;
const RETRY_PAUSE: Duration = Duration::from_millis(200);

/// All the records of a state that is not open, or none if one cannot be read.
pub fn read_records(folder: &DataFolder) -> Vec<(ShardId, Bytes)> {
    let read = |db: DB| {
        let decode = |(key, record): (Box<[u8]>, Box<[u8]>)| Some((group_of_record(&key)?, record.into()));
        record_rows(&db).map(|row| decode(row.ok()?)).collect()
    };
    open(folder, false).ok().and_then(read).unwrap_or_default()
}

pub struct Rereader {
    rocks: Arc<Rocks>,
    /// With the bytes that have been read through it.
    opened: Option<(DB, u64)>,
}

impl Rereader {
    pub fn new(rocks: Arc<Rocks>) -> Self {
        Self { rocks, opened: None }
    }

    /// Fails only for damage, and says whether it has read every row. `pace` is told of the bytes as they are read.
    pub fn reread(&mut self, territory: Territory, pace: &impl Fn(u64)) -> Result<bool, ReadError> {
        let mut is_complete = true;
        for table in territory.tables(self.rocks.periods()) {
            let (mut next, end) =
                (row_key(table, territory.start()).to_vec(), end_key(table, territory.end()));
            let mut errors = Vec::new();
            loop {
                let error = match self.read_on(&mut next, &end, pace) {
                    Ok(true) => break,
                    Ok(false) => {
                        errors.clear();
                        continue;
                    }
                    Err(error) => error,
                };
                // A file that compaction has just deleted fails too, but not after the next opening.
                if errors.last() == Some(&error) && is_damage(&error) {
                    return Err(self.rocks.read_error(error));
                }
                if errors.len() == ATTEMPTS {
                    tracing::warn!(%error, ?table, "the scrub skips some rows");
                    is_complete = false;
                    break;
                }
                errors.push(error);
                std::thread::sleep(RETRY_PAUSE);
            }
        }
        Ok(is_complete)
    }

    /// Says whether it has come to the end. Otherwise it leaves `next` at the row to go on from.
    fn read_on(
        &mut self,
        next: &mut Vec<u8>,
        end: &[u8],
        pace: &impl Fn(u64),
    ) -> Result<bool, rocksdb::Error> {
        let (db, mut bytes) =
            self.opened.take().map_or_else(|| open(&self.rocks.folder, true).map(|db| (db, 0)), Ok)?;
        let mut options = bounded(ReadOptions::default(), next, end);
        options.fill_cache(false);
        let (mut rows, mut paced) = (db.raw_iterator_opt(options), bytes);
        rows.seek(&next);
        while let Some((key, value)) = rows.item() {
            if bytes - paced >= STEP_BYTES {
                pace(bytes - std::mem::replace(&mut paced, bytes));
                key.clone_into(next);
                if bytes >= BYTES_PER_OPENING {
                    return Ok(false);
                }
            }
            bytes += (key.len() + value.len()) as u64;
            rows.next();
        }
        rows.status()?;
        drop(rows);
        pace(bytes - paced);
        self.opened = Some((db, bytes));
        Ok(true)
    }
}

fn open(folder: &DataFolder, is_direct: bool) -> Result<DB, rocksdb::Error> {
    let mut options = tuning::database(&Budget::of(0), false);
    options.set_use_direct_reads(is_direct);
    options.set_max_open_files(OPEN_FILES);
    // So that a damaged file fails the reads that need it, and not those of every copy.
    options.set_paranoid_checks(false);
    DB::open_for_read_only(&options, folder.state_path(), false)
}

/// As against a lack of memory or of file descriptors.
fn is_damage(error: &rocksdb::Error) -> bool {
    error.kind() == ErrorKind::Corruption
        || ["Input/output error", "No such file"].iter().any(|words| error.as_ref().contains(words))
}
