//! All tables share one key space, so that one file holds all of a buffer and is added atomically. A key
//! starts with the number of its section: a table's, or that of the groups' records.

use rocksdb::ReadOptions;
use smallvec::SmallVec;
use tidewell_model::storage::Table;

use crate::command::{TABLES, table_number};

pub const RECORDS: u8 = TABLES.len() as u8;

type StoredKey = SmallVec<[u8; 96]>;

pub fn stored_key(section: u8, key: &[u8]) -> StoredKey {
    let mut stored = StoredKey::from_slice(&[section]);
    stored.extend_from_slice(key);
    stored
}

pub fn row_key(table: Table, key: &[u8]) -> StoredKey {
    stored_key(table_number(table) as u8, key)
}

/// `None` is the end of the table.
pub fn end_key(table: Table, end: Option<&[u8]>) -> StoredKey {
    end.map_or_else(|| stored_key(table_number(table) as u8 + 1, &[]), |end| row_key(table, end))
}

pub fn bounded(mut options: ReadOptions, start: &[u8], end: &[u8]) -> ReadOptions {
    options.set_iterate_lower_bound(start);
    options.set_iterate_upper_bound(end);
    options
}
