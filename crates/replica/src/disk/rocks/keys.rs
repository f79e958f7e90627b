//! All tables share one key space, so that one file holds all of a buffer and is added atomically. A key
//! starts with its section: a table's, that of the groups' records, or that of the list of periods.
//!
//! The periods come last, and the newest first. So one that has ended lies beyond the range of every new
//! file: a read of it searches none of those, and their compaction leaves its files alone.

use rocksdb::ReadOptions;
use smallvec::SmallVec;
use tidewell_model::storage::Table;

use crate::command::{TABLES, table_number};

pub const RECORDS: u8 = TABLES.len() as u8;
pub const PERIOD_LIST: u8 = RECORDS + 1;
/// Sorts just before the records.
pub const NO_ROW: &[u8] = &[RECORDS];

type StoredKey = SmallVec<[u8; 96]>;

pub fn stored_key(section: u8, key: &[u8]) -> StoredKey {
    let mut stored = StoredKey::from_slice(&[section]);
    stored.extend_from_slice(key);
    stored
}

pub fn row_key(table: Table, key: &[u8]) -> StoredKey {
    let mut stored = StoredKey::from_slice(&[table_number(table)]);
    if let Table::Period(period) = table {
        stored.extend_from_slice(&period.0.map(|byte| !byte));
    }
    stored.extend_from_slice(key);
    stored
}

/// `None` is the end of the table.
pub fn end_key(table: Table, end: Option<&[u8]>) -> StoredKey {
    let mut stored = row_key(table, end.unwrap_or_default());
    if end.is_none() {
        let last = stored.iter().rposition(|&byte| byte < u8::MAX).expect("a table's number is small");
        stored.truncate(last + 1);
        stored[last] += 1;
    }
    stored
}

pub fn bounded(mut options: ReadOptions, start: &[u8], end: &[u8]) -> ReadOptions {
    options.set_iterate_lower_bound(start);
    options.set_iterate_upper_bound(end);
    options
}
