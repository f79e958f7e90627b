//! All tables share one key space, so that one file holds all of a buffer and is added atomically. A key
//! starts with its section: a table's, that of the groups' records, or that of the list of periods.
//!
//! The periods come last, and the newest first. So one that has ended lies beyond the range of every new
//! file: a read of it searches none of those, and their compaction leaves its files alone.

use std::ops::Range;

use rocksdb::{ReadOptions, SliceTransform};
use smallvec::SmallVec;
use tidewell_model::SpaceHash;
use tidewell_model::storage::{Period, Table};

use crate::command::{PERIOD_TABLE, TABLES, table_number};

pub const RECORDS: u8 = TABLES.len() as u8;
pub const PERIOD_LIST: u8 = RECORDS + 1;
/// Sorts just before the records.
pub const NO_ROW: &[u8] = &[RECORDS];

pub const ALL_KEYS: Range<&[u8]> = &[]..&[u8::MAX];

const FAMILIES: &str = "tidewell.families.1";

pub type StoredKey = SmallVec<[u8; 96]>;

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

pub fn is_of_a_period(key: &[u8]) -> bool {
    key.first() == Some(&PERIOD_TABLE)
}

/// Whether it lies among a period's idempotency keys.
pub fn is_of_keys(key: &[u8]) -> bool {
    let period = key.strip_prefix(&[PERIOD_TABLE]).and_then(<[u8]>::first_chunk);
    period.is_some_and(|name: &[u8; 4]| Period(name.map(|byte| !byte)).holds_keys())
}

/// The start of a stored key that names its section. Each period's table is one.
pub fn section_of(key: &[u8]) -> &[u8] {
    &key[..key.len().min(if is_of_a_period(key) { 1 + size_of::<Period>() } else { 1 })]
}

/// The start of a stored key that all rows of its family share: its table, its space's hash and name, and its tag.
///
/// Each file's filter lists the families in it. Files record the name `FAMILIES`, so another rule needs another name.
fn family_of(key: &[u8]) -> Option<&[u8]> {
    let name_at = match *key.first()? {
        PERIOD_TABLE => 1 + size_of::<Period>() + size_of::<SpaceHash>(),
        section if section < RECORDS => 1 + size_of::<SpaceHash>(),
        _ => return None,
    };
    let name_end = name_at + key.get(name_at..)?.iter().position(|&byte| byte == 0)?;
    key.get(..name_end + 2)
}

pub fn families() -> SliceTransform {
    SliceTransform::create(
        FAMILIES,
        |key| family_of(key).unwrap_or(key),
        Some(|key| family_of(key).is_some()),
    )
}

/// Whether every key from `start` up to `end` is of one family.
pub fn is_within_a_family(start: &[u8], end: &[u8]) -> bool {
    family_of(start).is_some_and(|family| {
        let (&tag, space) = family.split_last().expect("a family ends with its tag");
        end.starts_with(family)
            || tag.checked_add(1).is_some_and(|next| end.split_last() == Some((&next, space)))
    })
}

/// For an iterator that may pass from one family to the next, and so asks no filter.
pub fn bounded(mut options: ReadOptions, start: &[u8], end: &[u8]) -> ReadOptions {
    options.set_iterate_lower_bound(start);
    options.set_iterate_upper_bound(end);
    options.set_total_order_seek(true);
    options
}
