//! Tables that count what is written to them, and the rows that are read.

use std::cell::Cell;

use bytes::Bytes;
use tidewell_model::storage::{HashRange, MemoryTables, Period, ReadError, Scan, Table, Txn, View};

pub struct Metered<'a> {
    pub tables: &'a mut MemoryTables,
    pub bytes: usize,
    pub read: Cell<usize>,
}

impl View for Metered<'_> {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.read.update(|count| count + 1);
        self.tables.get(table, key)
    }

    fn scan(&self, scan: Scan<'_>, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), ReadError> {
        self.tables.scan(scan, &mut |key, row| {
            self.read.update(|count| count + 1);
            visit(key, row)
        })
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
