//! RocksDB, without its write-ahead log: a column family for each table, and one for the groups' records.

use std::sync::Arc;

use bytes::Bytes;
use rocksdb::{ColumnFamily, ColumnFamilyDescriptor, DB, ErrorKind, ReadOptions, Snapshot, WriteBatch};
use tidewell_model::ShardId;
use tidewell_model::storage::{HashRange, ReadError, Scan, Table, View};

use super::tuning::{Budget, Tuning};
use super::{DataFolder, OpenError};
use crate::{EngineWrite, WriteError};

/// In the order of [`Table`], and then the records.
const COLUMNS: [&str; 6] = ["spaces", "data", "queues", "history", "control", "default"];
const RECORDS: usize = 5;

pub struct Rocks {
    db: DB,
    folder: Arc<DataFolder>,
}

impl Rocks {
    pub fn open(folder: &Arc<DataFolder>, fresh: bool, budget: &Budget) -> Result<Rocks, OpenError> {
        let tuning = Tuning::new(budget);
        let columns = COLUMNS.map(|name| {
            ColumnFamilyDescriptor::new(name, tuning.column(name == COLUMNS[Table::History as usize]))
        });
        let db = DB::open_cf_descriptors(&tuning.database(fresh), folder.state_path(), columns);
        let rocks = Rocks { db: db.map_err(open_error)?, folder: folder.clone() };
        // Other copies can stand in for a damaged row, but no group starts without its record.
        let unreadable = rocks.record_rows().find_map(Result::err);
        unreadable.map_or(Ok(rocks), |error| Err(open_error(error)))
    }

    /// Applies one batch, which must begin with its range deletions.
    pub fn write<'a>(&self, writes: impl Iterator<Item = EngineWrite<'a>>) -> Result<(), WriteError> {
        let columns: [_; 6] = std::array::from_fn(|column| self.column(column));
        let mut batch = WriteBatch::default();
        for write in writes {
            match write {
                EngineWrite::Put { table, key, value } => batch.put_cf(columns[table as usize], key, value),
                EngineWrite::Delete { table, key } => batch.delete_cf(columns[table as usize], key),
                EngineWrite::DeleteRange { table, start, end } => {
                    let end = end.map_or_else(|| self.end_of(table), |end| Ok(end.to_vec()))?;
                    if start < &end[..] {
                        batch.delete_range_cf(columns[table as usize], start, &end[..]);
                    }
                }
                EngineWrite::Record { group, record } => {
                    batch.put_cf(columns[RECORDS], group.to_be_bytes(), record)
                }
            }
        }
        self.db.write_without_wal(batch).map_err(|error| self.write_error(error))
    }

    /// A key above all that `table` holds.
    fn end_of(&self, table: Table) -> Result<Vec<u8>, WriteError> {
        let mut rows = self.db.raw_iterator_cf(self.column(table as usize));
        rows.seek_to_last();
        rows.status().map_err(|error| self.write_error(error))?;
        Ok([rows.key().unwrap_or_default(), &[0]].concat())
    }

    /// Tells whether `table` may hold each of a rising series of keys. A key that falls before the next stored
    /// row costs one comparison.
    pub fn probe(&self, table: Table) -> impl FnMut(&[u8]) -> bool {
        let mut rows = self.db.raw_iterator_cf(self.column(table as usize));
        let mut started = false;
        move |key| {
            if !std::mem::replace(&mut started, true) || rows.key().is_some_and(|stored| stored < key) {
                rows.seek(key);
            }
            rows.key().map_or_else(|| rows.status().is_err(), |stored| stored == key)
        }
    }

    /// Returns once all that was written before is on the disk.
    pub fn flush(&self) -> Result<(), WriteError> {
        let columns: [_; 6] = std::array::from_fn(|column| self.column(column));
        let columns: Vec<_> = columns.iter().collect();
        self.db.flush_cfs_opt(&columns, &Default::default()).map_err(|error| self.write_error(error))
    }

    pub fn records(&self) -> Result<Vec<(ShardId, Bytes)>, ReadError> {
        self.record_rows()
            .map(|row| {
                let (key, record) = row.map_err(read_error)?;
                let group =
                    key[..].try_into().map_err(|_| ReadError("a record has a malformed key".into()))?;
                Ok((ShardId::from_be_bytes(group), record.into()))
            })
            .collect()
    }

    fn record_rows(&self) -> rocksdb::DBIterator<'_> {
        self.db.iterator_cf(self.column(RECORDS), rocksdb::IteratorMode::Start)
    }

    /// Counts what has been flushed.
    pub fn size(&self, range: HashRange) -> u64 {
        let start = range.first.to_be_bytes();
        let end = [range.last.to_be_bytes(), [0xff; 8]].concat();
        let size = |table| {
            self.db
                .get_approximate_sizes_cf(self.column(table as usize), &[rocksdb::Range::new(&start, &end)])
                [0]
        };
        Table::OF_SHARDS.into_iter().map(size).sum()
    }

    pub fn snapshot(self: &Arc<Self>) -> RocksSnapshot {
        RocksSnapshot::new(self.clone(), |rocks| rocks.db.snapshot())
    }

    fn get_with(&self, options: &ReadOptions, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        let value =
            self.db.get_pinned_cf_opt(self.column(table as usize), key, options).map_err(read_error)?;
        Ok(value.map(|value| Bytes::copy_from_slice(&value)))
    }

    fn scan_with(
        &self,
        mut options: ReadOptions,
        scan: Scan<'_>,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), ReadError> {
        match scan.end {
            Some(end) if end <= scan.start => return Ok(()),
            Some(end) => options.set_iterate_upper_bound(end),
            None => {}
        }
        options.set_iterate_lower_bound(scan.start);
        let mut rows = self.db.raw_iterator_cf_opt(self.column(scan.table as usize), options);
        if scan.reverse {
            rows.seek_to_last()
        } else {
            rows.seek(scan.start)
        }
        while rows.item().is_some_and(|(key, value)| visit(key, value)) {
            if scan.reverse { rows.prev() } else { rows.next() }
        }
        // An iterator that fails just looks exhausted.
        rows.status().map_err(read_error)
    }

    fn column(&self, column: usize) -> &ColumnFamily {
        self.db.cf_handle(COLUMNS[column]).expect("all columns were opened")
    }

    /// A compaction that meets a damaged block makes all later writes fail.
    fn write_error(&self, error: rocksdb::Error) -> WriteError {
        if error.kind() == ErrorKind::Corruption {
            self.folder.note_damage(error.as_ref());
        }
        WriteError(format!("state: {error}"))
    }
}

impl View for Rocks {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.get_with(&ReadOptions::default(), table, key)
    }

    fn scan(&self, scan: Scan<'_>, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), ReadError> {
        self.scan_with(ReadOptions::default(), scan, visit)
    }
}

self_cell::self_cell!(
    pub struct RocksSnapshot {
        owner: Arc<Rocks>,
        #[covariant]
        dependent: Snapshot,
    }
);

impl RocksSnapshot {
    fn options(&self) -> ReadOptions {
        let mut options = ReadOptions::default();
        options.set_snapshot(self.borrow_dependent());
        options
    }
}

impl View for RocksSnapshot {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.borrow_owner().get_with(&self.options(), table, key)
    }

    fn scan(&self, scan: Scan<'_>, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), ReadError> {
        self.borrow_owner().scan_with(self.options(), scan, visit)
    }
}

fn read_error(error: rocksdb::Error) -> ReadError {
    ReadError(error.into_string())
}

/// RocksDB reports a missing file or column as a bad argument or an I/O error.
fn open_error(error: rocksdb::Error) -> OpenError {
    let lacks = ["does not exist", "No such file", "Column family not found"];
    let damaged = matches!(error.kind(), ErrorKind::Corruption | ErrorKind::NotSupported)
        || lacks.iter().any(|words| error.as_ref().contains(words));
    if damaged { OpenError::Corrupt(format!("state: {error}")) } else { std::io::Error::other(error).into() }
}
