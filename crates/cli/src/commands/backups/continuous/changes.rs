//! Changes to rows, in the order of a snapshot, and what they amount to.

use anyhow::{Context, Result, bail};
use bytes::Bytes;
use tidewell_model::backup::{Piece, StoredRow};
use tidewell_model::following::RowWrite;
use tidewell_model::storage::Table;
use tidewell_model::{Name, SpaceHash, delta};
use tidewell_store::{tables_listed_by, whole_header};

use crate::commands::backups::BYTES_IN_A_BATCH;
use crate::commands::backups::archive::Damaged;

#[derive(Clone, Debug, PartialEq)]
pub struct Change {
    pub hash: SpaceHash,
    pub space: Name,
    pub table: Table,
    /// From behind its space's name.
    pub key: Bytes,
    pub write: RowWrite,
}

impl Change {
    /// Changes are sorted by this, and then by time.
    pub fn row(&self) -> (SpaceHash, &Name, Table, &[u8]) {
        (self.hash, &self.space, self.table, &self.key)
    }

    fn misfit(&self) -> Damaged {
        Damaged(format!("a change to the space {:?} does not fit the rows before it", self.space))
    }
}

pub trait Changes: Iterator<Item = Result<Change>> {}
impl<T: Iterator<Item = Result<Change>>> Changes for T {}

/// Leaves one change of each row, except for deltas whose base is not among them.
pub fn folded(mut sorted: impl Changes) -> impl Changes {
    let mut held: Option<Change> = None;
    let mut next = move || {
        for change in sorted.by_ref() {
            let mut change = change?;
            let replaces = match (held.as_ref().filter(|it| it.row() == change.row()), &change.write) {
                (None, _) => false,
                (Some(Change { write: RowWrite::Put(base), .. }), RowWrite::Delta(size, steps)) => {
                    let value = delta::apply(base, steps, *size).ok_or_else(|| change.misfit())?;
                    change.write = RowWrite::Put(value.into());
                    true
                }
                (Some(_), write) => !matches!(write, RowWrite::Delta(..)),
            };
            if let Some(earlier) = held.replace(change).filter(|_| !replaces) {
                return Ok(Some(earlier));
            }
        }
        Ok(held.take())
    };
    std::iter::from_fn(move || next().transpose())
}

/// Of folded changes that rest on nothing, those whose rows exist.
pub fn surviving(folded: impl Changes) -> impl Changes {
    let mut listed: Vec<(Name, Table)> = Vec::new();
    let mut survives = move |change: &Change| match change.write {
        RowWrite::Delete => Ok(false),
        RowWrite::Delta(..) => bail!(change.misfit()),
        RowWrite::Put(_) if change.table.period().is_some() => {
            Ok(listed.iter().any(|(space, table)| *table == change.table && *space == change.space))
        }
        RowWrite::Put(_) => {
            if let Some(tables) = tables_listed_by(change.table, &change.key) {
                listed.retain(|(space, _)| *space == change.space);
                listed.extend(tables.map(|table| (change.space.clone(), table)));
            }
            Ok(true)
        }
    };
    folded.filter_map(move |change| change.and_then(|it| Ok(survives(&it)?.then_some(it))).transpose())
}

/// The same rows as a whole backup has them, a batch at a time.
pub fn pieces(surviving: impl Changes) -> impl Iterator<Item = Result<Vec<Piece>>> {
    /// What a row takes in memory beside its bytes.
    const ROW_BYTES: usize = size_of::<StoredRow>();
    let mut changes = surviving.fuse();
    let mut next = move || {
        let (mut pieces, mut bytes) = (Vec::<Piece>::new(), 0);
        for change in changes.by_ref() {
            let Change { space, table, key, write: RowWrite::Put(value), .. } = change? else { continue };
            let row = StoredRow { table, key, value };
            bytes += ROW_BYTES + row.bytes();
            match pieces.last_mut().filter(|piece| piece.space == space) {
                Some(piece) => piece.rows.push(row),
                None => pieces.push(Piece { space, rows: vec![row] }),
            }
            if bytes >= BYTES_IN_A_BATCH && table != Table::Spaces {
                break;
            }
        }
        pieces.iter_mut().try_for_each(join_header)?;
        Ok((!pieces.is_empty()).then_some(pieces))
    };
    std::iter::from_fn(move || next().transpose())
}

fn join_header(Piece { space, rows }: &mut Piece) -> Result<()> {
    let parts = rows.iter().take_while(|row| row.table == Table::Spaces).count();
    if parts > 0 {
        let header =
            whole_header(&rows[..parts]).with_context(|| format!("the header of {space:?} is malformed"))?;
        rows.splice(..parts, [header]);
    }
    Ok(())
}
