//! A leader's writes that are not applied yet, and reading through them.
//!
//! Each log entry is one small layer. A write costs one insertion, and applying an entry drops its
//! layer whole. The leader keeps the number of layers small by merging flushes while many are in flight.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound;

use bytes::Bytes;
use tidewell_model::storage::{ReadError, Scan, Table, View};

use crate::command::{Row, RowWriter, TABLES, table_number};
use crate::key::Key;

#[derive(Default)]
struct Layer {
    tables: [BTreeMap<Key, Option<Bytes>>; TABLES.len()],
    bytes: usize,
}

#[derive(Default)]
pub(crate) struct Pending {
    open: Layer,
    /// By the index of their entries.
    sealed: VecDeque<(u64, Layer)>,
    sealed_bytes: usize,
}

impl Pending {
    pub fn write(&mut self, table: Table, key: Bytes, value: Option<Bytes>) {
        let row_bytes = Row { table, key: &key, value: None }.encoded_len();
        self.open.bytes += value.as_ref().map_or(0, Bytes::len);
        match self.open.tables[table_number(table)].insert(Key::new(&key), value) {
            Some(replaced) => self.open.bytes -= replaced.map_or(0, |value| value.len()),
            None => self.open.bytes += row_bytes,
        }
    }

    pub fn open_bytes(&self) -> usize {
        self.open.bytes
    }

    pub fn bytes(&self) -> usize {
        self.open.bytes + self.sealed_bytes
    }

    pub fn sealed_count(&self) -> usize {
        self.sealed.len()
    }

    /// Turns the open layer into the data of the entry `index`.
    pub fn seal(&mut self, index: u64) -> Bytes {
        let layer = std::mem::take(&mut self.open);
        let mut writer = RowWriter::with_capacity(layer.bytes);
        for (table, rows) in TABLES.into_iter().zip(&layer.tables) {
            for (key, value) in rows {
                writer.push(Row { table, key, value: value.as_deref() });
            }
        }
        self.sealed_bytes += layer.bytes;
        self.sealed.push_back((index, layer));
        writer.finish()
    }

    pub fn drop_applied(&mut self, applied: u64) {
        while let Some((_, layer)) = self.sealed.pop_front_if(|(index, _)| *index <= applied) {
            self.sealed_bytes -= layer.bytes;
        }
    }

    fn oldest_first(&self, table: Table) -> impl DoubleEndedIterator<Item = &BTreeMap<Key, Option<Bytes>>> {
        let table = table_number(table);
        self.sealed.iter().map(|(_, layer)| layer).chain([&self.open]).map(move |layer| &layer.tables[table])
    }

    pub fn get(&self, below: &impl View, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        let sought = Key::new(key);
        match self.oldest_first(table).rev().find_map(|rows| rows.get(&sought)) {
            Some(value) => Ok(value.clone()),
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
        let mut above = Merge::new(self.oldest_first(scan.table), scan);
        let mut going = true;
        below.scan(scan, &mut |key, value| {
            while let Some((newer_key, newer)) = above.pop_up_to(Some(key)) {
                going = newer.is_none_or(|newer| visit(newer_key, newer));
                if !going || newer_key == key {
                    return going;
                }
            }
            going = visit(key, value);
            going
        })?;
        while going && let Some((key, value)) = above.pop_up_to(None) {
            going = value.is_none_or(|value| visit(key, value));
        }
        Ok(())
    }
}

type LayerRange<'a> = std::collections::btree_map::Range<'a, Key, Option<Bytes>>;
type LayerRow<'a> = (&'a [u8], Option<&'a [u8]>);

/// The layers' rows in a scan's order, each key once with its newest value.
struct Merge<'a> {
    /// Newest first: each layer's next row, and the rest.
    layers: Vec<(LayerRow<'a>, LayerRange<'a>)>,
    reverse: bool,
}

impl<'a> Merge<'a> {
    fn new(
        oldest_first: impl DoubleEndedIterator<Item = &'a BTreeMap<Key, Option<Bytes>>>,
        scan: Scan<'_>,
    ) -> Self {
        let bounds = (
            Bound::Included(Key::new(scan.start)),
            scan.end.map(Key::new).map_or(Bound::Unbounded, Bound::Excluded),
        );
        let layers = oldest_first.rev().filter_map(|rows| {
            let mut rest = rows.range(bounds.clone());
            Some((next_row(&mut rest, scan.reverse)?, rest))
        });
        Self { layers: layers.collect(), reverse: scan.reverse }
    }

    /// The next row, unless it comes after `limit`.
    fn pop_up_to(&mut self, limit: Option<&[u8]>) -> Option<LayerRow<'a>> {
        let reverse = self.reverse;
        let order = |a: &[u8], b: &[u8]| if reverse { b.cmp(a) } else { a.cmp(b) };
        let row = self.layers.iter().map(|(row, _)| *row).min_by(|a, b| order(a.0, b.0))?;
        if limit.is_some_and(|limit| order(row.0, limit).is_gt()) {
            return None;
        }
        self.layers.retain_mut(|(next, rest)| {
            next.0 != row.0 || next_row(rest, reverse).map(|following| *next = following).is_some()
        });
        Some(row)
    }
}

fn next_row<'a>(rest: &mut LayerRange<'a>, reverse: bool) -> Option<LayerRow<'a>> {
    let (key, value) = if reverse { rest.next_back() } else { rest.next() }?;
    Some((key, value.as_deref()))
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use tidewell_model::storage::{MemoryTables, Txn};

    use super::*;
    use crate::command::Rows;

    fn write(tables: &mut MemoryTables, key: &[u8], value: Option<&[u8]>) {
        match value {
            Some(value) => tables.put(Table::Data, key.to_vec().into(), value.to_vec().into()),
            None => tables.delete(Table::Data, key.to_vec().into()),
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
            steps in prop::collection::vec((0..12u8, prop::option::of(any::<[u8; 1]>()), 0..6u8), 0..60),
            (start, end, reverse, limit) in (0..12u8, prop::option::of(0..13u8), any::<bool>(), 1..12usize),
        ) {
            let (mut pending, mut applied, mut expected) = <(Pending, MemoryTables, MemoryTables)>::default();
            let mut entries = VecDeque::new();
            for (index, (key, value, then)) in (1..).zip(steps) {
                pending.write(Table::Data, vec![key].into(), value.map(|value| value.to_vec().into()));
                write(&mut expected, &[key], value.as_ref().map(|value| &value[..]));
                if then < 2 {
                    let bytes = pending.open_bytes();
                    entries.push_back((index, pending.seal(index)));
                    prop_assert_eq!(entries[entries.len() - 1].1.len(), 1 + bytes);
                } else if then == 2 && let Some((index, entry)) = entries.pop_front() {
                    Rows::of(&entry).unwrap().for_each(|row| write(&mut applied, row.key, row.value));
                    pending.drop_applied(index);
                }
            }
            for key in 0..12 {
                prop_assert_eq!(pending.get(&applied, Table::Data, &[key]), expected.get(Table::Data, &[key]));
            }
            let end = end.map(|end| [end]);
            let scan = Scan { table: Table::Data, start: &[start], end: end.as_ref().map(|end| &end[..]), reverse };
            prop_assert_eq!(
                first_rows(limit, |visit| pending.scan(&applied, scan, visit).unwrap()),
                first_rows(limit, |visit| expected.scan(scan, visit).unwrap())
            );
        }
    }
}
