//! What a continuous backup must know of rows, so that a log's writes over a snapshot give a later snapshot.

use bytes::Bytes;
use tidewell_model::backup::StoredRow;
use tidewell_model::storage::{Period, Table};

use super::rows::PERIODS;
use super::{Header, decode, encode, tables_of};

/// The rows that a log writes, in order, of a header that a snapshot gives in one. `None` if it is malformed.
pub fn header_in_parts(whole: &[u8]) -> Option<Vec<StoredRow>> {
    let row = |key: &[u8], value| StoredRow { table: Table::Spaces, key: Bytes::copy_from_slice(key), value };
    let (mut header, mut rows) = (decode::<Header>(whole)?, Vec::new());
    let hot = header.store(&Header::default(), |tag, cold| rows.extend(cold.map(|value| row(&[tag], value))));
    rows.insert(0, row(&[], encode(hot)));
    Some(rows)
}

/// The reverse.
pub fn whole_header(parts: &[StoredRow]) -> Option<StoredRow> {
    let get = |key: &[u8]| parts.iter().find(|row| row.key == key).map(|row| row.value.clone());
    let header = Header::load(&get(&[])?, |tag| Ok(get(&[tag]))).ok()?;
    Some(StoredRow { table: Table::Spaces, key: Bytes::new(), value: encode(&header) })
}

/// The tables that this row lists for its space, if it is such a row. The space's rows in other periods have expired.
pub fn tables_listed_by(table: Table, key: &[u8]) -> Option<[Table; 2]> {
    let period = Period(PERIODS.own_key(table, key)?.try_into().ok()?);
    Some(tables_of(period).map(Table::Period))
}
