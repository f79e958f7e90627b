//! A leader's writes that are not applied yet, and reading through them.
//!
//! Each log entry is one small layer: the entry's own bytes, and an index of them. So a write allocates nothing,
//! and applying an entry drops its layer whole. The leader keeps the number of layers small by merging flushes
//! while many are in flight.

use std::cell::OnceCell;
use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::ops::Bound;

use bytes::Bytes;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use tidewell_model::storage::{ReadError, Scan, Table, View};

use crate::command::{Row, RowWriter, TABLES, table_number};
use crate::key::{Key, directed};

/// Room for the rows of a few events.
const FIRST_BYTES: usize = 4096;
const FIRST_ROWS: usize = 28;
const MOST_FIRST_BYTES: usize = 16 * FIRST_BYTES;
const MOST_FIRST_ROWS: usize = 16 * FIRST_ROWS;

/// Where each key's newest row starts in an entry.
#[derive(Default)]
struct Index {
    /// With the key's hash.
    by_hash: HashTable<(u64, usize)>,
    /// Made by the first scan. Most layers meet none.
    in_order: OnceCell<[BTreeMap<Key, usize>; TABLES.len()]>,
}

#[derive(Clone, Copy)]
struct Layer<'a> {
    entry: &'a [u8],
    index: &'a Index,
}

impl<'a> Layer<'a> {
    fn find(self, hash: u64, table: Table, key: &[u8]) -> Option<Row<'a>> {
        let found = self.index.by_hash.find(hash, is_row(self.entry, hash, table, key));
        found.map(|&(_, place)| Row::at(self.entry, place))
    }

    fn rows(self, scan: Scan<'_>) -> impl Iterator<Item = Row<'a>> + use<'a> {
        let in_order = self.index.in_order.get_or_init(|| {
            let mut tables = <[BTreeMap<Key, usize>; TABLES.len()]>::default();
            for &(_, place) in &self.index.by_hash {
                let row = Row::at(self.entry, place);
                tables[table_number(row.table)].insert(Key::new(row.key), place);
            }
            tables
        });
        let end = scan.end.map(Key::new).map_or(Bound::Unbounded, Bound::Excluded);
        let places = in_order[table_number(scan.table)].range((Bound::Included(Key::new(scan.start)), end));
        directed(places, scan.reverse).map(move |(_, &place)| Row::at(self.entry, place))
    }
}

fn is_row(entry: &[u8], hash: u64, table: Table, key: &[u8]) -> impl Fn(&(u64, usize)) -> bool {
    move |&(own_hash, place)| {
        own_hash == hash && matches!(Row::at(entry, place), row if row.table == table && row.key == key)
    }
}

#[derive(Default)]
pub(crate) struct Pending {
    open: Option<(RowWriter, Index)>,
    /// By the index of their entries.
    sealed: VecDeque<(u64, Bytes, Index)>,
    sealed_bytes: usize,
    /// The bytes and rows that entries have lately had. A new one starts with room for as many.
    usual: (usize, usize),
    /// Random, because users choose the keys.
    hasher: RandomState,
}

impl Pending {
    pub fn write(&mut self, row: Row<'_>) {
        let hash = self.hasher.hash_one(row.key);
        let (writer, index) = self.open.get_or_insert_with(|| {
            let index =
                Index { by_hash: HashTable::with_capacity(FIRST_ROWS.max(self.usual.1)), ..Index::default() };
            (RowWriter::with_capacity(FIRST_BYTES.max(self.usual.0)), index)
        });
        let (entry, end) = (writer.written(), writer.written().len());
        let slot = index.by_hash.entry(hash, is_row(entry, hash, row.table, row.key), |&(hash, _)| hash);
        let (_, place) = slot.or_insert((hash, end)).into_mut();
        // As a header mostly is. Otherwise both rows stay in the entry, and are applied in order.
        if *place < end && Row::at(entry, *place).value.map(<[u8]>::len) == row.value.map(<[u8]>::len) {
            return writer.overwrite(*place, row);
        }
        *place = end;
        writer.push(row);
        if let Some(in_order) = index.in_order.get_mut() {
            in_order[table_number(row.table)].insert(Key::new(row.key), end);
        }
    }

    pub fn open_bytes(&self) -> usize {
        self.open.as_ref().map_or(0, |(writer, _)| writer.written().len())
    }

    pub fn bytes(&self) -> usize {
        self.open_bytes() + self.sealed_bytes
    }

    pub fn sealed_count(&self) -> usize {
        self.sealed.len()
    }

    /// Turns the open layer, which must have rows, into the data of the entry `number`.
    pub fn seal(&mut self, number: u64) -> Bytes {
        let (writer, index) = self.open.take().expect("something has been written");
        let entry = writer.finish();
        let follow = |usual: usize, last: usize, most| (usual - usual / 8).max(last).min(most);
        self.usual = (
            follow(self.usual.0, entry.len(), MOST_FIRST_BYTES),
            follow(self.usual.1, index.by_hash.len(), MOST_FIRST_ROWS),
        );
        self.sealed_bytes += entry.len();
        self.sealed.push_back((number, entry.clone(), index));
        entry
    }

    pub fn drop_applied(&mut self, applied: u64) {
        while let Some((_, entry, _)) = self.sealed.pop_front_if(|(number, ..)| *number <= applied) {
            self.sealed_bytes -= entry.len();
        }
    }

    fn newest_first(&self) -> impl Iterator<Item = Layer<'_>> {
        let open = self.open.iter().map(|(writer, index)| Layer { entry: writer.written(), index });
        open.chain(self.sealed.iter().rev().map(|(_, entry, index)| Layer { entry, index }))
    }

    pub fn get(&self, below: &impl View, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        let hash = self.hasher.hash_one(key);
        match self.newest_first().find_map(|layer| layer.find(hash, table, key)) {
            Some(row) => Ok(row.value.map(Bytes::copy_from_slice)),
            None => below.get(table, key),
        }
    }

    pub fn scan(
        &self,
        below: &impl View,
        scan: Scan<'_>,
        visit: &mut dyn FnMut(&[u8], &[u8]) -> bool,
    ) -> Result<(), ReadError> {
        if scan.end.is_some_and(|end| end <= scan.start) {
            return Ok(());
        }
        let mut above = Merge::new(self.newest_first().map(|layer| layer.rows(scan)), scan.reverse);
        let mut going = true;
        below.scan(scan, &mut |key, value| {
            while let Some(Row { key: newer_key, value: newer, .. }) = above.pop_up_to(Some(key)) {
                going = newer.is_none_or(|newer| visit(newer_key, newer));
                if !going || newer_key == key {
                    return going;
                }
            }
            going = visit(key, value);
            going
        })?;
        while going && let Some(Row { key, value, .. }) = above.pop_up_to(None) {
            going = value.is_none_or(|value| visit(key, value));
        }
        Ok(())
    }
}

/// The layers' rows in a scan's order, each key once with its newest value.
struct Merge<'a, Rest> {
    /// Newest first: each layer's next row, and the rest.
    layers: Vec<(Row<'a>, Rest)>,
    reverse: bool,
}

impl<'a, Rest: Iterator<Item = Row<'a>>> Merge<'a, Rest> {
    fn new(newest_first: impl Iterator<Item = Rest>, reverse: bool) -> Self {
        Self { layers: newest_first.filter_map(|mut rest| Some((rest.next()?, rest))).collect(), reverse }
    }

    /// The next row, unless it comes after `limit`.
    fn pop_up_to(&mut self, limit: Option<&[u8]>) -> Option<Row<'a>> {
        let reverse = self.reverse;
        let order = |a: &[u8], b: &[u8]| if reverse { b.cmp(a) } else { a.cmp(b) };
        let row = self.layers.iter().map(|(row, _)| *row).min_by(|a, b| order(a.key, b.key))?;
        if limit.is_some_and(|limit| order(row.key, limit).is_gt()) {
            return None;
        }
        self.layers.retain_mut(|(next, rest)| {
            next.key != row.key || rest.next().map(|following| *next = following).is_some()
        });
        Some(row)
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;
    use tidewell_model::storage::{MemoryTables, Txn};

    use super::*;
    use crate::command::Rows;

    const USED: [Table; 2] = [Table::Data, Table::Queues];

    fn write(tables: &mut MemoryTables, Row { table, key, value }: Row<'_>) {
        match value {
            Some(value) => tables.put(table, key, value),
            None => tables.delete(table, key),
        }
    }

    fn first_rows(
        limit: usize,
        scan: impl FnOnce(&mut dyn FnMut(&[u8], &[u8]) -> bool),
    ) -> Vec<[Vec<u8>; 2]> {
        let mut rows = Vec::new();
        scan(&mut |key, value| {
            rows.push([key.to_vec(), value.to_vec()]);
            rows.len() < limit
        });
        rows
    }

    proptest! {
        #[test]
        fn reads_see_the_newest_write_wherever_it_is(
            steps in vec((0..2usize, 0..12u8, prop::option::of(vec(any::<u8>(), 0..3)), 0..16u8), 0..120),
            (start, end, reverse, limit) in (0..12u8, prop::option::of(0..13u8), any::<bool>(), 1..12usize),
        ) {
            let (mut pending, mut applied, mut expected) = <(Pending, MemoryTables, MemoryTables)>::default();
            let mut entries = VecDeque::new();
            let end = end.map(|end| [end]);
            let scan = Scan { table: Table::Data, start: &[start], end: end.as_ref().map(|end| &end[..]), reverse };
            for (index, (table, key, value, then)) in (1..).zip(steps) {
                let row = Row { table: USED[table], key: &[key], value: value.as_deref() };
                pending.write(row);
                write(&mut expected, row);
                if then < 2 {
                    let bytes = pending.open_bytes();
                    entries.push_back((index, pending.seal(index)));
                    prop_assert_eq!(entries[entries.len() - 1].1.len(), bytes);
                } else if then == 2 && let Some((index, entry)) = entries.pop_front() {
                    Rows::of(&entry).unwrap().for_each(|row| write(&mut applied, row));
                    pending.drop_applied(index);
                } else if then < 6 {
                    prop_assert_eq!(
                        first_rows(limit, |visit| pending.scan(&applied, scan, visit).unwrap()),
                        first_rows(limit, |visit| expected.scan(scan, visit).unwrap())
                    );
                }
            }
            for (table, key) in USED.into_iter().flat_map(|table| (0..12).map(move |key| (table, [key]))) {
                prop_assert_eq!(pending.get(&applied, table, &key), expected.get(table, &key));
            }
        }
    }

    #[test]
    fn a_row_that_keeps_its_length_is_in_the_entry_once() {
        let mut pending = Pending::default();
        for value in [b"old", b"new"] {
            pending.write(Row { table: Table::Spaces, key: b"key", value: Some(value) });
        }
        let entry = pending.seal(1);
        assert_eq!(Vec::from_iter(Rows::of(&entry).unwrap().map(|row| row.value)), [Some(&b"new"[..])]);
    }
}
