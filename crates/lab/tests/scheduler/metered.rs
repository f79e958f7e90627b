//! Tables that count what is written to them.

use bytes::Bytes;
use tidewell_model::storage::{HashRange, MemoryTables, Period, ReadError, Scan, Table, Txn, View};

pub struct Metered<'a> {
    pub tables: &'a mut MemoryTables,
    pub bytes: usize,
}

impl View for Metered<'_> {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.tables.get(table, key)
    }

    fn scan(&self, scan: Scan<'_>, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), ReadError> {
        self.tables.scan(scan, visit)
    }
}

impl Txn for Metered<'_> {
    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) {
        self.bytes += key.len() + value.len();
        self.tables.put(table, key, value);
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.bytes += key.len();
        self.tables.delete(table, key);
    }

    fn expire(&mut self, period: Period, range: HashRange) {
        self.tables.expire(period, range);
    }
}
