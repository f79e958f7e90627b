//! Reading and writing a group's rows ahead of its log, on any thread.

use bytes::Bytes;
use tidewell_model::ShardId;
use tidewell_model::storage::{HashRange, Period, ReadError, Scan, Table, Txn, View};

use crate::Pending;
use crate::command::{Row, Territory};

/// Applied state under pending writes. What is read may never commit, and the node may have been deposed, so nothing
/// that rests on it may leave except through [`Leader::hold`](crate::Leader::hold).
pub struct Draft<'a, V> {
    pub group: ShardId,
    pub range: HashRange,
    /// It must hold every layer that `pending` has dropped.
    pub applied: &'a V,
    pub pending: &'a mut Pending,
}

impl<V> Draft<'_, V> {
    fn write(&mut self, row: Row<'_>, is_new: bool) {
        let is_owned = Territory::of(self.group, self.range).contains(row.table, row.key);
        assert!(is_owned, "group {} does not own the key {:?} of {:?}", self.group, row.key, row.table);
        self.pending.write(row, is_new);
    }
}

impl<V: View> View for Draft<'_, V> {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.pending.get(self.applied, table, key)
    }

    fn scan(&self, scan: Scan<'_>, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), ReadError> {
        self.pending.scan(self.applied, scan, visit)
    }
}

impl<V: View> Txn for Draft<'_, V> {
    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) {
        self.write(Row { table, key, value: Some(value) }, false);
    }

    fn insert(&mut self, table: Table, key: &[u8], value: &[u8]) {
        self.write(Row { table, key, value: Some(value) }, true);
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.write(Row { table, key, value: None }, false);
    }

    fn allow_cut(&mut self) {
        self.pending.end_part_if_full();
    }

    fn annex(&mut self, records: &[u8]) {
        self.pending.annex(records);
    }

    fn expire(&mut self, period: Period, range: HashRange) {
        assert!(self.range.contains(range.last), "group {} does not own {range:?}", self.group);
        let keys = Territory::of_shard(range);
        self.write(Row { table: Table::Period(period), key: keys.start(), value: keys.end() }, false);
    }
}
