//! Writes a batch as one sorted file, for RocksDB to take over.

use std::path::Path;

use tidewell_model::storage::Table;

use super::file_writer::FileWriter;
use super::keys::{NO_ROW, PERIOD_LIST, RECORDS, end_key, row_key, stored_key};
use crate::EngineWrite;
use crate::disk::leisure::Stints;
use crate::disk::tuning;

pub fn is_empty_range(write: &EngineWrite<'_>) -> bool {
    use EngineWrite::{DeleteRange, Expire};
    matches!(*write, DeleteRange { start, end: Some(end), .. } | Expire { start, end: Some(end), .. } if end <= start)
}

pub fn write_file<'a>(
    path: &Path,
    writes: impl Iterator<Item = EngineWrite<'a>>,
    (period_list, must_list): (&[u8], bool),
    spans_no_row: bool,
    stints: &mut Stints,
) -> Result<(), String> {
    let mut file = FileWriter::create(path, &tuning::new_file())?;
    if spans_no_row {
        file.delete_range(NO_ROW, &[NO_ROW, &[0]].concat())?;
    }
    let mut period_list = Some(period_list);
    for write in writes {
        if let EngineWrite::Put { table: Table::Period(_), .. }
        | EngineWrite::Delete { table: Table::Period(_), .. } = write
            && let Some(list) = period_list.take()
        {
            file.put(&[PERIOD_LIST], list)?;
        }
        stints.count(if let EngineWrite::Put { key, value, .. } = write {
            key.len() + value.len()
        } else {
            0
        });
        match write {
            EngineWrite::Put { table, key, value } => file.put(&row_key(table, key), value),
            EngineWrite::Delete { table, key } => file.delete(&row_key(table, key)),
            EngineWrite::DeleteRange { table, start, end } => {
                file.delete_range(&row_key(table, start), &end_key(table, end))
            }
            EngineWrite::Expire { period, start, end } => file
                .delete_range(&row_key(Table::Period(period), start), &end_key(Table::Period(period), end)),
            EngineWrite::Record { group, record } => {
                file.put(&stored_key(RECORDS, &group.to_be_bytes()), record)
            }
        }?;
    }
    period_list.filter(|_| must_list).map(|list| file.put(&[PERIOD_LIST], list)).transpose()?;
    file.finish()
}
