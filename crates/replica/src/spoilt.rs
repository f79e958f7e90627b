//! A row that a copy could not unpack, although nothing failed to be read. Only a bug or bad memory causes that.
//!
//! The copy goes on applying, as one with a bad block does. That row alone is unreadable until it is written whole, or the
//! copy is replaced.

use bytes::Bytes;
use tidewell_model::storage::{ReadError, Scan, Table, View};

/// Stands in place of the row's value. No real one starts with this byte.
pub(crate) const SPOILT: &[u8] = b"\xffspoilt";

pub(crate) fn error() -> ReadError {
    ReadError("a row's last change could not be applied, since the row was damaged".into())
}

pub(crate) fn get(view: &impl View, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
    let value = view.get(table, key)?;
    if value.as_deref() == Some(SPOILT) { Err(error()) } else { Ok(value) }
}

pub(crate) fn scan(
    view: &impl View,
    scan: Scan<'_>,
    visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
) -> Result<(), ReadError> {
    let mut is_spoilt = false;
    view.scan(scan, &mut |key, value| {
        is_spoilt = value == SPOILT;
        !is_spoilt && visit(key, value)
    })?;
    if is_spoilt { Err(error()) } else { Ok(()) }
}
