//! All rows of a shard, space after space, for a backup.

use bytes::Bytes;
use tidewell_model::Name;
use tidewell_model::backup::{Cursor, Piece, RowPage, StoredRow};
use tidewell_model::storage::{HashRange, Scan, Table, View};

use crate::format::{MALFORMED_HEADER, Reader, SpacePrefix, encode, space_of_header_key, successor};
use crate::problem::{Problem, Result};

/// Small, since a page shares its link with commits.
pub(super) const PAGE_BYTES: usize = 512 << 10;

pub(super) fn page(view: &dyn View, cursor: &Cursor) -> Result<RowPage> {
    let (mut page, mut room) = (RowPage::default(), PAGE_BYTES);
    let mut after = cursor.after.as_ref().map(|(_, table, key)| (*table, key));
    let mut next = match &cursor.after {
        Some((space, ..)) => Some(space.clone()),
        None => space_after(view, cursor.range, None)?,
    };
    while let Some(space) = next {
        let rows = rows_of(
            Reader { view, space: &space, prefix: &SpacePrefix::of(&space) },
            after.take(),
            &mut room,
        )?;
        let last = rows.last().map(|row| (space.clone(), row.table, row.key.clone()));
        page.pieces.push(Piece { space: space.clone(), rows });
        if room == 0 {
            page.next = Some(Cursor { after: last, ..*cursor });
            break;
        }
        next = space_after(view, cursor.range, Some(&space))?;
    }
    Ok(page)
}

pub(crate) fn space_after(view: &dyn View, range: HashRange, last: Option<&Name>) -> Result<Option<Name>> {
    let start =
        last.map_or(range.first.to_be_bytes().into(), |it| successor(SpacePrefix::of(it).bytes().to_vec()));
    let end = range.last.checked_add(1).map(u64::to_be_bytes);
    let mut found = None;
    let scan =
        Scan { table: Table::Spaces, start: &start, end: end.as_ref().map(|end| &end[..]), reverse: false };
    view.scan(scan, &mut |key, _| {
        found = Some(space_of_header_key(key).ok_or(MALFORMED_HEADER));
        false
    })?;
    found.transpose()
}

/// Stops once `room` is used up.
fn rows_of(space: Reader<'_>, after: Option<(Table, &Bytes)>, room: &mut usize) -> Result<Vec<StoredRow>> {
    let header = space.header()?;
    // A continuous backup cannot wait, and has the space as it is: closed.
    if header.cold.life.restoring.is_some() && space.view.log().is_none() {
        // Not a retryable error, since the snapshot will never have it otherwise.
        return Err(Problem::not_found(format!(
            "the snapshot has the space {:?} half restored",
            space.space
        )));
    }
    let (prefix, mut rows) = (space.prefix.bytes(), Vec::new());
    let end = successor(prefix.to_vec());
    if after.is_none() {
        // In one row, since a restore opens the space with it in one step.
        let value = encode(&header);
        *room = room.saturating_sub(prefix.len() + value.len());
        rows.push(StoredRow { table: Table::Spaces, key: Bytes::new(), value });
    }
    for table in space.tables()? {
        let start = match after {
            _ if table == Table::Spaces || *room == 0 => continue,
            Some((last, _)) if table < last => continue,
            Some((last, key)) if table == last => [prefix, &key[..], &[0]].concat(),
            _ => prefix.to_vec(),
        };
        space.view.scan(
            Scan { table, start: &start, end: Some(&end), reverse: false },
            &mut |key, value| {
                *room = room.saturating_sub(key.len() + value.len());
                let (key, value) =
                    (Bytes::copy_from_slice(&key[prefix.len()..]), Bytes::copy_from_slice(value));
                rows.push(StoredRow { table, key, value });
                *room > 0
            },
        )?;
    }
    Ok(rows)
}
