//! fjall in RocksDB's place, for comparison: build with `--features tidewell-replica/fjall`.
//!
//! As with RocksDB, all tables share a key space and each buffer is ingested whole.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use fjall::compaction::Leveled;
use fjall::config::BlockSizePolicy;
use fjall::{Database, Guard, Keyspace, KeyspaceCreateOptions, Readable};
use tidewell_model::ShardId;
use tidewell_model::storage::{HashRange, ReadError, Scan, Table, View};

use super::leisure::Leisure;
use super::tuning::{self, Budget};
use super::{DataFolder, OpenError};
use crate::command::{TABLES, table_number};
use crate::{EngineWrite, WriteError};

const RECORDS: u8 = TABLES.len() as u8;

fn row_key(table: Table, key: &[u8]) -> Vec<u8> {
    [&[table_number(table) as u8], key].concat()
}

fn end_key(table: Table, end: Option<&[u8]>) -> Vec<u8> {
    end.map_or_else(|| vec![table_number(table) as u8 + 1], |end| row_key(table, end))
}

pub struct Rocks {
    rows: Keyspace,
    db: Database,
    pub write_back: Leisure,
    _lock: Arc<DataFolder>,
}

impl Rocks {
    pub fn open(folder: &Arc<DataFolder>, _fresh: bool, budget: &Budget) -> Result<Rocks, OpenError> {
        let open = || {
            let builder = Database::builder(folder.state_path()).cache_size(budget.cache_bytes as u64);
            let db = builder.worker_threads(4).open()?;
            let levels = Leveled::default().with_l0_threshold(tuning::FULL_FIRST_LEVEL_FILES as u8);
            let options = || {
                KeyspaceCreateOptions::default()
                    .data_block_size_policy(BlockSizePolicy::all(8 << 10))
                    .compaction_strategy(Arc::new(levels))
            };
            let rows = db.keyspace("rows", options)?;
            fjall::Result::Ok(Rocks { rows, db, write_back: Leisure::default(), _lock: folder.clone() })
        };
        open().map_err(|error| std::io::Error::other(error).into())
    }

    pub fn write<'a>(&self, writes: impl Iterator<Item = EngineWrite<'a>>) -> Result<(), WriteError> {
        let (mut rows, mut doomed) = (Vec::new(), Vec::new());
        for write in writes {
            match write {
                EngineWrite::Put { table, key, value } => rows.push((row_key(table, key), Some(value))),
                EngineWrite::Delete { table, key } => rows.push((row_key(table, key), None)),
                EngineWrite::Record { group, record } => {
                    rows.push(([&[RECORDS], &group.to_be_bytes()[..]].concat(), Some(record)))
                }
                // fjall cannot delete a range.
                EngineWrite::DeleteRange { table, start, end } => {
                    let (start, end) = (row_key(table, start), end_key(table, end));
                    for row in (start < end).then(|| self.rows.range(start..end)).into_iter().flatten() {
                        doomed.push((row.key().map_err(write_error)?.to_vec(), None));
                    }
                }
            }
        }
        rows.append(&mut doomed);
        rows.sort_by(|a, b| a.0.cmp(&b.0));
        rows.dedup_by(|later, first| later.0 == first.0);
        if rows.is_empty() {
            return Ok(());
        }
        while self.rows.l0_table_count() as u64 >= 2 * tuning::MAX_FIRST_LEVEL_FILES {
            std::thread::sleep(Duration::from_millis(5));
        }
        let mut file = self.rows.start_ingestion().map_err(write_error)?;
        for (key, value) in rows {
            match value {
                Some(value) => file.write(key, value),
                None => file.write_tombstone(key),
            }
            .map_err(write_error)?;
        }
        file.finish().map_err(write_error)
    }

    pub fn is_crowded(&self) -> bool {
        false
    }

    pub fn probe(&self, table: Table) -> impl FnMut(&[u8]) -> bool {
        move |key| self.rows.contains_key(row_key(table, key)).unwrap_or(true)
    }

    pub fn records(&self) -> Result<Vec<(ShardId, Bytes)>, ReadError> {
        let record = |row: Guard| {
            let (key, record) = row.into_inner().map_err(read_error)?;
            Ok((
                ShardId::from_be_bytes(key[1..].try_into().map_err(read_error)?),
                Bytes::copy_from_slice(&record),
            ))
        };
        self.rows.prefix([RECORDS]).map(record).collect()
    }

    /// Takes the data to be spread evenly over the hashes.
    pub fn size(&self, range: HashRange) -> u64 {
        ((u128::from(self.rows.disk_space()) * u128::from(range.last - range.first)) >> 64) as u64
    }

    pub fn snapshot(self: &Arc<Self>) -> RocksSnapshot {
        RocksSnapshot { snapshot: self.db.snapshot(), owner: self.clone() }
    }
}

pub struct RocksSnapshot {
    snapshot: fjall::Snapshot,
    owner: Arc<Rocks>,
}

impl View for RocksSnapshot {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        let value = self.snapshot.get(&self.owner.rows, row_key(table, key)).map_err(read_error)?;
        Ok(value.map(|value| Bytes::copy_from_slice(&value)))
    }

    fn scan(&self, scan: Scan<'_>, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), ReadError> {
        let (start, end) = (row_key(scan.table, scan.start), end_key(scan.table, scan.end));
        if end <= start {
            return Ok(());
        }
        let mut rows = self.snapshot.range(&self.owner.rows, start..end);
        while let Some(row) = if scan.reverse { rows.next_back() } else { rows.next() } {
            let (key, value) = row.into_inner().map_err(read_error)?;
            if !visit(&key[1..], &value) {
                break;
            }
        }
        Ok(())
    }
}

fn read_error(error: impl ToString) -> ReadError {
    ReadError(error.to_string())
}

fn write_error(error: impl ToString) -> WriteError {
    WriteError(error.to_string())
}
