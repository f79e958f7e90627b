//! fjall in RocksDB's place, for comparison: build with `--features fjall`.
//!
//! Its journal cannot be turned off, so a flush is a sync of the journal. It has neither range deletions
//! nor sizes of ranges, and it panics on an empty key, which the store never writes.

use std::ops::Bound::{Excluded, Included, Unbounded};
use std::sync::Arc;

use bytes::Bytes;
use fjall::{Database, Guard, Keyspace, KeyspaceCreateOptions, PersistMode, Readable};
use tidewell_model::ShardId;
use tidewell_model::storage::{HashRange, ReadError, Scan, Table, View};

use super::tuning::Budget;
use super::{DataFolder, OpenError};
use crate::{EngineWrite, WriteError};

const COLUMNS: [&str; 6] = ["spaces", "data", "queues", "history", "control", "records"];
const RECORDS: usize = 5;

pub struct Rocks {
    columns: Vec<Keyspace>,
    db: Database,
    _lock: Arc<DataFolder>,
}

impl Rocks {
    pub fn open(folder: &Arc<DataFolder>, _fresh: bool, budget: &Budget) -> Result<Rocks, OpenError> {
        let open = || {
            let builder = Database::builder(folder.state_path()).cache_size(budget.cache_bytes as u64);
            let db = builder.manual_journal_persist(true).worker_threads(4).open()?;
            let options =
                || KeyspaceCreateOptions::default().max_memtable_size(budget.memtable_bytes as u64 / 2);
            let columns = COLUMNS.iter().map(|name| db.keyspace(name, options)).collect::<Result<_, _>>()?;
            fjall::Result::Ok(Rocks { columns, db, _lock: folder.clone() })
        };
        open().map_err(|error| std::io::Error::other(error).into())
    }

    /// Applies one batch, which must begin with its range deletions.
    pub fn write<'a>(&self, writes: impl Iterator<Item = EngineWrite<'a>>) -> Result<(), WriteError> {
        let mut batch = self.db.batch();
        // A batch's writes share one sequence number, so it may name a key only once.
        let mut doomed = std::collections::BTreeSet::new();
        for write in writes {
            match write {
                EngineWrite::Put { table, key, value } => {
                    if !doomed.is_empty() {
                        doomed.remove(&(table, key.to_vec()));
                    }
                    batch.insert(&self.columns[table as usize], key, value);
                }
                EngineWrite::Delete { table, key } => drop(doomed.insert((table, key.to_vec()))),
                EngineWrite::DeleteRange { table, start, end } => {
                    let mut doom = |key: &[u8], _: &[u8]| doomed.insert((table, key.to_vec())) | true;
                    self.scan(Scan { table, start, end, reverse: false }, &mut doom).map_err(write_error)?;
                }
                EngineWrite::Record { group, record } => {
                    batch.insert(&self.columns[RECORDS], group.to_be_bytes(), record);
                }
            }
        }
        doomed.into_iter().for_each(|(table, key)| batch.remove(&self.columns[table as usize], key));
        batch.commit().map_err(write_error)
    }

    pub fn flush(&self) -> Result<(), WriteError> {
        self.db.persist(PersistMode::SyncData).map_err(write_error)
    }

    pub fn records(&self) -> Result<Vec<(ShardId, Bytes)>, ReadError> {
        let record = |row: Guard| {
            let (key, record) = row.into_inner().map_err(read_error)?;
            Ok((
                ShardId::from_be_bytes(key[..].try_into().map_err(read_error)?),
                Bytes::copy_from_slice(&record),
            ))
        };
        self.columns[RECORDS].iter().map(record).collect()
    }

    /// Takes the data to be spread evenly over the hashes.
    pub fn size(&self, range: HashRange) -> u64 {
        let total: u64 =
            Table::OF_SHARDS.into_iter().map(|table| self.columns[table as usize].disk_space()).sum();
        ((u128::from(total) * u128::from(range.last - range.first)) >> 64) as u64
    }

    pub fn snapshot(self: &Arc<Self>) -> RocksSnapshot {
        RocksSnapshot { snapshot: self.db.snapshot(), owner: self.clone() }
    }
}

impl View for Rocks {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        Ok(self.columns[table as usize].get(key).map_err(read_error)?.map(Bytes::from_owner))
    }

    fn scan(&self, scan: Scan<'_>, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), ReadError> {
        scan_at(&self.db.snapshot(), &self.columns, scan, visit)
    }
}

pub struct RocksSnapshot {
    snapshot: fjall::Snapshot,
    owner: Arc<Rocks>,
}

impl View for RocksSnapshot {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        Ok(self
            .snapshot
            .get(&self.owner.columns[table as usize], key)
            .map_err(read_error)?
            .map(Bytes::from_owner))
    }

    fn scan(&self, scan: Scan<'_>, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), ReadError> {
        scan_at(&self.snapshot, &self.owner.columns, scan, visit)
    }
}

fn scan_at(
    snapshot: &fjall::Snapshot,
    columns: &[Keyspace],
    scan: Scan<'_>,
    visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
) -> Result<(), ReadError> {
    if scan.end.is_some_and(|end| end <= scan.start) {
        return Ok(());
    }
    let bounds = (Included(scan.start), scan.end.map_or(Unbounded, Excluded));
    let mut rows = snapshot.range::<&[u8], _>(&columns[scan.table as usize], bounds);
    while let Some(row) = if scan.reverse { rows.next_back() } else { rows.next() } {
        let (key, value) = row.into_inner().map_err(read_error)?;
        if !visit(&key, &value) {
            break;
        }
    }
    Ok(())
}

fn read_error(error: impl ToString) -> ReadError {
    ReadError(error.to_string())
}

fn write_error(error: impl ToString) -> WriteError {
    WriteError(error.to_string())
}
