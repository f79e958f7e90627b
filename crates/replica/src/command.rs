//! What log entries and snapshot chunks hold. An entry's first byte names its format, and 3 is [packed](crate::packed).

use bytes::{Buf, Bytes};
use serde::{Deserialize, Serialize};
use tidewell_model::cluster::CONTROL_GROUP;
use tidewell_model::storage::{HashRange, Period, Table};
use tidewell_model::{ShardId, SpaceHash};

use crate::layout::Layout;
use crate::packed::Parts;

const ROWS: u8 = 1;
const RESHAPE: u8 = 2;
/// In place of a value's length.
const DELETED: u32 = u32::MAX;
pub(crate) const ROW_HEADER_BYTES: usize = 9;

/// A table's place here is its number in the stored format.
pub(crate) const TABLES: [Table; 5] =
    [Table::Spaces, Table::Data, Table::Queues, Table::History, Table::Control];

/// The number of all periods' tables. In an entry, a row's period comes before its key.
pub(crate) const PERIOD_TABLE: u8 = 7;

pub(crate) fn table_number(table: Table) -> u8 {
    TABLES.iter().position(|&known| known == table).map_or(PERIOD_TABLE, |number| number as u8)
}

/// The table with this number, and what follows its period.
#[inline]
pub(crate) fn take_table(number: u8, rest: &[u8]) -> Option<(Table, &[u8])> {
    match number {
        PERIOD_TABLE => rest.split_first_chunk().map(|(end, rest)| (Table::Period(Period(*end)), rest)),
        _ => Some((*TABLES.get(usize::from(number))?, rest)),
    }
}

/// A change of members, or a split.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Reshape {
    pub layout: Layout,
    /// The new group that takes the hashes which the layout gives up.
    pub child: Option<ShardId>,
}

impl Reshape {
    pub fn encode(&self) -> Bytes {
        postcard::to_stdvec(&(RESHAPE, self)).expect("encoding into memory").into()
    }

    pub fn decode(entry: &[u8]) -> Option<Self> {
        let reshape: Self = postcard::from_bytes(entry.strip_prefix(&[RESHAPE])?).ok()?;
        reshape.layout.is_valid().then_some(reshape)
    }
}

/// A new leader's first entry is empty, and so is a roll call.
pub(crate) fn is_valid(entry: &[u8]) -> bool {
    entry.is_empty()
        || Rows::of(entry).is_some_and(|rows| rows.is_valid())
        || Parts::of(entry).is_some_and(|parts| parts.is_valid())
        || Reshape::decode(entry).is_some()
}

/// Whether an entry that is no [`Reshape`] is of a kind that this build can apply.
pub(crate) fn has_only_rows(entry: &[u8]) -> bool {
    entry.is_empty() || Rows::of(entry).is_some() || Parts::of(entry).is_some()
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Row<'a> {
    pub table: Table,
    pub key: &'a [u8],
    /// `None` deletes.
    pub value: Option<&'a [u8]>,
}

impl<'a> Row<'a> {
    /// `place` must be where a row starts.
    pub fn at(entry: &'a [u8], place: usize) -> Self {
        Rows(&entry[place..]).next().expect("a row starts there")
    }

    pub fn encoded_len(&self) -> usize {
        let period_bytes = self.table.period().map_or(0, |period| period.0.len());
        ROW_HEADER_BYTES + period_bytes + self.key.len() + self.value.map_or(0, <[u8]>::len)
    }

    /// In a period's table, a bare hash is no row's key. Such a row says that all expire from there up to its
    /// value, or to the end.
    pub fn expired_period(&self) -> Option<Period> {
        self.table.period().filter(|_| self.key.len() == size_of::<SpaceHash>())
    }
}

pub(crate) struct RowWriter(Vec<u8>);

impl RowWriter {
    pub fn with_capacity(row_bytes: usize) -> Self {
        let mut bytes = Vec::with_capacity(1 + row_bytes);
        bytes.push(ROWS);
        Self(bytes)
    }

    pub fn push(&mut self, Row { table, key, value }: Row<'_>) {
        self.push_joined(table, [key, &[]], value);
    }

    /// The same for a key in two pieces.
    pub fn push_joined(&mut self, table: Table, key: [&[u8]; 2], value: Option<&[u8]>) {
        self.push_head(table, key, value.map(<[u8]>::len));
        self.0.extend_from_slice(value.unwrap_or_default());
    }

    /// Has `fill` make a value of `len` bytes in its place. Adds nothing unless that succeeds.
    pub fn push_made(
        &mut self,
        table: Table,
        key: [&[u8]; 2],
        len: usize,
        fill: impl FnOnce(&mut [u8]) -> bool,
    ) -> bool {
        let start = self.0.len();
        self.push_head(table, key, Some(len));
        let value_start = self.0.len();
        self.0.resize(value_start + len, 0);
        let is_made = fill(&mut self.0[value_start..]);
        if !is_made {
            self.0.truncate(start);
        }
        is_made
    }

    #[inline]
    fn push_head(&mut self, table: Table, key: [&[u8]; 2], value_len: Option<usize>) {
        let mut header = [table_number(table); ROW_HEADER_BYTES];
        header[1..5].copy_from_slice(&((key[0].len() + key[1].len()) as u32).to_le_bytes());
        header[5..].copy_from_slice(&value_len.map_or(DELETED, |len| len as u32).to_le_bytes());
        self.0.extend_from_slice(&header);
        table.period().inspect(|period| self.0.extend_from_slice(&period.0));
        key.iter().filter(|piece| !piece.is_empty()).for_each(|piece| self.0.extend_from_slice(piece));
    }

    /// Overwrites the value of the row that starts at `place`, which must be of the same length.
    pub fn overwrite(&mut self, place: usize, row: Row<'_>) {
        let value = row.value.unwrap_or_default();
        self.0[place + row.encoded_len() - value.len()..][..value.len()].copy_from_slice(value);
    }

    pub fn written(&self) -> &[u8] {
        &self.0
    }

    pub fn finish(self) -> Bytes {
        self.0.into()
    }
}

/// Reads rows in place.
#[derive(Clone, Default)]
pub(crate) struct Rows<'a>(&'a [u8]);

impl<'a> Rows<'a> {
    pub fn of(entry: &'a [u8]) -> Option<Self> {
        entry.strip_prefix(&[ROWS]).map(Self)
    }

    pub fn is_valid(&self) -> bool {
        let mut rest = self.clone();
        while rest.next().is_some() {}
        rest.0.is_empty()
    }
}

impl<'a> Iterator for Rows<'a> {
    type Item = Row<'a>;

    #[inline]
    fn next(&mut self) -> Option<Row<'a>> {
        let (mut header, rest) = self.0.split_at_checked(ROW_HEADER_BYTES)?;
        let (table, rest) = take_table(header.get_u8(), rest)?;
        let (key, rest) = rest.split_at_checked(header.get_u32_le() as usize)?;
        let (value, rest) = match header.get_u32_le() {
            DELETED => (None, rest),
            len => rest.split_at_checked(len as usize).map(|(value, rest)| (Some(value), rest))?,
        };
        self.0 = rest;
        Some(Row { table, key, value })
    }
}

/// The keys that a group owns: one span in each of its tables.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Territory {
    tables: &'static [Table],
    start: Option<[u8; 8]>,
    end: Option<[u8; 8]>,
}

impl Territory {
    pub fn of(group: ShardId, range: HashRange) -> Self {
        if group == CONTROL_GROUP {
            return Self { tables: &[Table::Control], start: None, end: None };
        }
        Self::of_shard(range)
    }

    pub fn of_shard(range: HashRange) -> Self {
        let end = range.last.checked_add(1).map(u64::to_be_bytes);
        Self { tables: &Table::OF_SHARDS, start: Some(range.first.to_be_bytes()), end }
    }

    /// Given the periods that there are.
    pub fn tables(&self, periods: impl IntoIterator<Item = Period>) -> Vec<Table> {
        let periods = periods.into_iter().map(Table::Period).filter(|&table| self.has(table));
        self.tables.iter().copied().chain(periods).collect()
    }

    fn has(&self, table: Table) -> bool {
        self.tables.contains(&table) || (table.period().is_some() && self.tables == Table::OF_SHARDS)
    }

    pub fn start(&self) -> &[u8] {
        self.start.as_ref().map_or(&[], |start| start)
    }

    pub fn end(&self) -> Option<&[u8]> {
        self.end.as_ref().map(|end| &end[..])
    }

    pub fn contains(&self, table: Table, key: &[u8]) -> bool {
        let is_before = |bound: [u8; 8]| match key.first_chunk() {
            Some(&head) => u64::from_be_bytes(head) < u64::from_be_bytes(bound),
            None => key < &bound[..],
        };
        self.has(table) && !self.start.is_some_and(is_before) && self.end.is_none_or(is_before)
    }
}
