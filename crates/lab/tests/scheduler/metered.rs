//! Tables that count what is written to them, and the rows that are read.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use tidewell_model::storage::{HashRange, MemoryTables, Period, ReadError, Scan, Table, Txn, View};

pub struct Metered<'a> {
    pub tables: &'a mut MemoryTables,
    pub bad_block: Option<&'a BadBlock>,
    pub bytes: usize,
    pub read: Cell<usize>,
}

impl View for Metered<'_> {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.read.update(|count| count + 1);
        let row = self.tables.get(table, key)?;
        match self.bad_block {
            Some(block) if table == block.table && block.rows.get(key) == Some(&row) => Err(bad_block()),
            _ => Ok(row),
        }
    }

    fn scan(&self, scan: Scan<'_>, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), ReadError> {
        let span = self.bad_block.filter(|it| it.table == scan.table).map(|it| &it.span);
        let span =
            span.filter(|it| scan.start < &it.end[..] && scan.end.is_none_or(|end| &it.start[..] < end));
        let mut wants_more = true;
        self.tables.scan(scan, &mut |key, row| {
            if span.is_some_and(|it| if scan.reverse { key < &it.end[..] } else { key >= &it.start[..] }) {
                return false;
            }
            self.read.update(|count| count + 1);
            wants_more = visit(key, row);
            wants_more
        })?;
        if wants_more && span.is_some() { Err(bad_block()) } else { Ok(()) }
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

/// As in RocksDB: no scan passes its span, and a look-up fails only for a row that has not been written since.
pub struct BadBlock {
    pub table: Table,
    pub span: Range<Vec<u8>>,
    /// With `None` for a key that its filter wrongly takes it to hold.
    pub rows: BTreeMap<Bytes, Option<Bytes>>,
}

fn bad_block() -> ReadError {
    ReadError("bad block".into())
}
