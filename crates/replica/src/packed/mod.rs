//! Rows in few bytes, for the entries of a group with several copies. See `journal/packed-entries.md`.
//!
//! Each value is packed alone, and rows share only their space's name. Otherwise an entry's size would tell whether what one
//! tenant has written, or sent to another's space, repeats the other's data.

mod packer;

use bytes::Bytes;
use smallvec::SmallVec;
use tidewell_model::delta::{take_bytes, take_number};
use tidewell_model::following::RowWrite;
use tidewell_model::storage::{ReadError, Table};
use tidewell_model::{SpaceHash, delta, mark};

pub use self::packer::Packer;
pub(crate) use self::packer::split_off_space;
use crate::command::{Row, RowWriter, table_number, take_table};
use crate::key::head_of;
use crate::spoilt::SPOILT;
use crate::waiting::NewDeltas;

const PACKED: u8 = 3;
/// Far more than a leader makes.
pub(crate) const MOST_PART_BYTES: usize = 1 << 30;

// A row's first byte is its table's number, and one of these forms.
const FORM: u8 = 0xf0;
const DELETED: u8 = 0x00;
const PLAIN: u8 = 0x10;
const LZ4: u8 = 0x20;
const DELTA: u8 = 0x30;

/// Rows that go into one entry, each key at most once.
#[derive(Clone, Debug)]
pub struct Part {
    pub(crate) rows: Bytes,
    /// The same as an entry of its own.
    pub packed: Option<Bytes>,
    /// See [`tidewell_model::storage::Txn::annex`]. It is for whoever hands the part in, and no part of the entry.
    pub annex: Vec<u8>,
    pub(crate) is_tied: bool,
}

impl Part {
    /// It goes into the same entry as the part before it.
    pub fn tied(self) -> Self {
        Self { is_tied: true, ..self }
    }
}

/// Packed if that is allowed, and they all are.
pub(crate) fn entry_of(parts: &[Part], may_pack: bool) -> Bytes {
    let packed: Option<Vec<_>> = parts.iter().map(|part| part.packed.as_ref().filter(|_| may_pack)).collect();
    match &packed.unwrap_or_else(|| parts.iter().map(|part| &part.rows).collect())[..] {
        &[only] => only.clone(),
        all => {
            Vec::from_iter([&all[0][..1]].into_iter().chain(all.iter().map(|it| &it[1..]))).concat().into()
        }
    }
}

/// The parts of a packed entry, each with the size of its rows when unpacked.
#[derive(Clone)]
pub(crate) struct Parts<'a>(&'a [u8]);

impl<'a> Parts<'a> {
    pub fn of(entry: &'a [u8]) -> Option<Self> {
        entry.strip_prefix(&[PACKED]).map(Self)
    }

    pub fn is_valid(&self) -> bool {
        let is_whole = |(size, part): (usize, _)| {
            let mut rows = PackedRows::of(part);
            let room = rows.try_fold(size, |room, row| room.checked_sub(row.size));
            size <= MOST_PART_BYTES && room.is_some() && rows.rest.is_empty()
        };
        let mut rest = self.clone();
        rest.all(is_whole) && rest.0.is_empty()
    }
}

impl<'a> Iterator for Parts<'a> {
    type Item = (usize, &'a [u8]);

    fn next(&mut self) -> Option<Self::Item> {
        let mut rest = self.0;
        let part = (take_number(&mut rest)?, take_bytes(&mut rest)?);
        self.0 = rest;
        Some(part)
    }
}

/// What applying any entry writes.
pub(crate) fn unpacked_bytes(entry: &[u8]) -> usize {
    Parts::of(entry).map_or(entry.len(), |parts| parts.map(|(size, _)| size).sum())
}

/// `base_of` reads a row as all earlier parts have left it. If that fails, the delta is put among those `to_wait`, and if
/// the row cannot be unpacked otherwise, it is [`SPOILT`]. Either way its space is noted as `damaged`.
pub(crate) fn unpack(
    (size, part): (usize, &[u8]),
    mut base_of: impl FnMut(Table, &[u8], &NewDeltas) -> Result<Option<Bytes>, ReadError>,
    to_wait: &mut NewDeltas,
    damaged: &mut Vec<SpaceHash>,
) -> Bytes {
    let mut writer = RowWriter::with_capacity(size);
    for PackedRow { table, space, own_key, form, size, bytes } in PackedRows::of(part) {
        let key = [space, own_key];
        let is_whole = match form {
            LZ4 => writer.push_made(table, key, size, |value| {
                lz4_flex::block::decompress_into(bytes, value).is_ok_and(|len| len == size)
            }),
            DELTA => match base_of(table, &key.concat(), to_wait) {
                Err(_) if table == Table::Data => {
                    mark!("a copy cannot read a delta's base");
                    to_wait.entry(key.concat()).or_default().push(bytes.to_vec());
                    damaged.push(head_of(&key.concat()));
                    continue;
                }
                base => {
                    let value = base.ok().flatten().and_then(|base| delta::apply(&base, bytes, size));
                    value.inspect(|value| writer.push_joined(table, key, Some(value))).is_some()
                }
            },
            _ => {
                writer.push_joined(table, key, (form == PLAIN).then_some(bytes));
                true
            }
        };
        if !is_whole {
            damaged.push(head_of(&key.concat()));
            writer.push_joined(table, key, Some(SPOILT));
        }
    }
    writer.finish()
}

/// See [`crate::writes_in`]. Deltas stay as they are.
pub(crate) fn writes_in_part(
    part: &[u8],
    visit: &mut impl FnMut(Table, &[u8], &[u8], RowWrite<&[u8]>),
) -> Option<()> {
    for PackedRow { table, space, own_key, form, size, bytes } in PackedRows::of(part) {
        let mut visit = |write: RowWrite<&[u8]>| visit(table, space, own_key, write);
        match form {
            DELETED => visit(RowWrite::Delete),
            LZ4 => visit(RowWrite::Put(&lz4_flex::block::decompress(bytes, size).ok()?)),
            DELTA => visit(RowWrite::Delta(size, bytes)),
            _ => visit(RowWrite::Put(bytes)),
        }
    }
    Some(())
}

/// For tests: the entry in which 0.4.0 logs an edit of one row.
#[doc(hidden)]
pub fn delta_entry(key: &[u8], base: &[u8], value: &[u8]) -> Bytes {
    let (table, mut rows) = (Table::Data, RowWriter::with_capacity(0));
    rows.push(Row { table, key, value: Some(value) });
    let (form, steps) =
        (DELTA | table_number(table), delta::between(base, value).expect("the edit is small"));
    let part = postcard::to_extend(&(form, 0_usize, split_off_space(key), value.len(), steps), Vec::new());
    let entry = part.and_then(|part| postcard::to_extend(&(PACKED, rows.written().len(), part), Vec::new()));
    entry.expect("encoding into memory").into()
}

struct PackedRow<'a> {
    table: Table,
    space: &'a [u8],
    own_key: &'a [u8],
    form: u8,
    /// Of the value that its bytes stand for, unless they are that themselves.
    size: usize,
    bytes: &'a [u8],
}

struct PackedRows<'a> {
    rest: &'a [u8],
    spaces: SmallVec<[&'a [u8]; 16]>,
}

impl<'a> PackedRows<'a> {
    fn of(part: &'a [u8]) -> Self {
        Self { rest: part, spaces: SmallVec::new() }
    }
}

impl<'a> Iterator for PackedRows<'a> {
    type Item = PackedRow<'a>;

    #[inline]
    fn next(&mut self) -> Option<PackedRow<'a>> {
        let (&first, rest) = self.rest.split_first()?;
        let ((table, mut rest), form) = (take_table(first & !FORM, rest)?, first & FORM);
        let number = take_number(&mut rest)?;
        if number == self.spaces.len() {
            self.spaces.push(take_bytes(&mut rest)?);
        }
        let (space, own_key) = (*self.spaces.get(number)?, take_bytes(&mut rest)?);
        let (size, bytes) = match form {
            DELETED => (0, &[][..]),
            PLAIN => (0, take_bytes(&mut rest)?),
            LZ4 | DELTA => (take_number(&mut rest)?, take_bytes(&mut rest)?),
            _ => return None,
        };
        self.rest = rest;
        Some(PackedRow { table, space, own_key, form, size, bytes })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::command::Rows;

    #[test]
    fn a_block_that_does_not_give_its_value_spoils_that_row_alone() {
        let (table, value) = (Table::Data, [7; 300]);
        let block = lz4_flex::block::compress(&value);
        let cut = &block[..block.len() - 1];
        for (size, bytes, is_whole) in
            [(300_usize, &block[..], true), (299, &block, false), (301, &block, false), (300, cut, false)]
        {
            let first = (LZ4 | table_number(table), 0_usize, &b"12345678a\0"[..], &b"x"[..], size, bytes);
            let second = (PLAIN | table_number(table), 0_usize, &b"y"[..], &b"plain"[..]);
            let (part, mut damaged) = (postcard::to_stdvec(&(first, second)).unwrap(), Vec::new());
            let rows = unpack((400, &part), |_, _, _| Ok(None), &mut NewDeltas::new(), &mut damaged);
            let rows = Vec::from_iter(Rows::of(&rows).unwrap().map(|row| (row.key, row.value.unwrap())));
            let first = if is_whole { &value[..] } else { SPOILT };
            assert_eq!(rows, [(&b"12345678a\0x"[..], first), (b"12345678a\0y", b"plain")]);
            assert_eq!(damaged, Vec::from_iter((!is_whole).then_some(head_of(b"12345678"))));
        }
    }
}
