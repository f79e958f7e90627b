//! A leader's writes that are not applied yet, and reading through them.
//!
//! What is written between two ticks is one small layer: its rows in the log's encoding, and an index of them. So a
//! write allocates nothing, and applying a layer drops it whole. Only each key's last write goes into the log.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::fast::RandomState;
use hashbrown::HashTable;
use tidewell_model::storage::{ReadError, Scan, Table, View};
use tidewell_model::{HashMap, SpaceHash};

use crate::command::{Row, RowWriter};
use crate::key::head_of;
use crate::{FULL_ENTRY_BYTES, Packer, Part};

/// Room for the rows of a few events.
const FIRST_BYTES: usize = 4096;
const FIRST_ROWS: usize = 28;
/// About what one event writes.
const ROWS_PER_SPACE: usize = 6;
const MOST_FIRST_BYTES: usize = 64 * FIRST_BYTES;
const MOST_FIRST_ROWS: usize = 64 * FIRST_ROWS;

/// One key of a layer.
#[derive(Clone, Copy)]
struct Slot {
    hash: u64,
    /// Where its last row starts. `None` if the layer has made the row and deleted it again.
    place: Option<u32>,
    /// No row had this key before the layer.
    is_new: bool,
    earlier_of_space: Option<u32>,
}

#[derive(Clone, Default)]
struct Index {
    slots: Vec<Slot>,
    by_key: HashTable<u32>,
    /// Each space's newest slot.
    by_space: HashMap<SpaceHash, u32>,
}

#[derive(Clone, Copy)]
struct Layer<'a> {
    text: &'a [u8],
    index: &'a Index,
}

impl<'a> Layer<'a> {
    fn row(self, slot: u32) -> Option<Row<'a>> {
        self.index.slots[slot as usize].place.map(|place| Row::at(self.text, place as usize))
    }

    fn find(self, hash: u64, table: Table, key: &[u8]) -> Option<u32> {
        let is_it = |&slot: &u32| {
            self.index.slots[slot as usize].hash == hash
                && self.row(slot).is_some_and(|row| row.table == table && row.key == key)
        };
        self.index.by_key.find(hash, is_it).copied()
    }

    fn slots_of(self, space: SpaceHash) -> impl Iterator<Item = u32> {
        let earlier = move |&slot: &u32| self.index.slots[slot as usize].earlier_of_space;
        std::iter::successors(self.index.by_space.get(&space).copied(), earlier)
    }

    fn rows_of(self, space: SpaceHash) -> impl Iterator<Item = Row<'a>> {
        self.slots_of(space).filter_map(move |slot| self.row(slot))
    }

    /// In no order.
    fn gather(self, scan: Scan<'_>, rows: &mut Vec<Row<'a>>) {
        let is_wanted = |row: &Row<'_>| {
            row.table == scan.table && scan.start <= row.key && scan.end.is_none_or(|end| row.key < end)
        };
        match head_of(scan.start) {
            space if scan.end.is_some_and(|end| head_of(end) == space) => {
                rows.extend(self.rows_of(space).filter(is_wanted));
            }
            _ => rows
                .extend((0..self.index.slots.len() as u32).filter_map(|at| self.row(at)).filter(is_wanted)),
        }
    }
}

struct Open {
    writer: RowWriter,
    index: Index,
    /// Some of the writer's rows have been replaced.
    has_dead_rows: bool,
    annex: Vec<u8>,
}

impl Open {
    fn with_capacity(bytes: usize, rows: usize) -> Self {
        let (slots, by_key) = (Vec::with_capacity(rows), HashTable::with_capacity(rows));
        let by_space = HashMap::with_capacity_and_hasher(rows / ROWS_PER_SPACE, Default::default());
        let index = Index { slots, by_key, by_space };
        Self { writer: RowWriter::with_capacity(bytes), index, has_dead_rows: false, annex: Vec::new() }
    }

    fn layer(&self) -> Layer<'_> {
        Layer { text: self.writer.written(), index: &self.index }
    }

    fn write(&mut self, hash: u64, row: Row<'_>, is_new: bool) {
        let end = u32::try_from(self.writer.written().len()).expect("a layer is sealed long before 4 GiB");
        let Some(at) = self.layer().find(hash, row.table, row.key) else {
            let Index { slots, by_key, by_space } = &mut self.index;
            let at = slots.len() as u32;
            let earlier_of_space = by_space.insert(head_of(row.key), at);
            slots.push(Slot { hash, place: Some(end), is_new, earlier_of_space });
            by_key.insert_unique(hash, at, |&slot| slots[slot as usize].hash);
            return self.writer.push(row);
        };
        let slot = &mut self.index.slots[at as usize];
        let place = slot.place.expect("a slot is found by its row") as usize;
        if Row::at(self.writer.written(), place).value.map(<[u8]>::len) == row.value.map(<[u8]>::len) {
            return self.writer.overwrite(place, row);
        }
        self.has_dead_rows = true;
        slot.place = (row.value.is_some() || !slot.is_new).then(|| {
            self.writer.push(row);
            end
        });
    }

    fn seal(self) -> Sealed {
        let Self { mut writer, mut index, has_dead_rows, .. } = self;
        if has_dead_rows {
            let mut live = RowWriter::with_capacity(writer.written().len());
            for place in index.slots.iter_mut().filter_map(|slot| slot.place.as_mut()) {
                let row = Row::at(writer.written(), *place as usize);
                *place = live.written().len() as u32;
                live.push(row);
            }
            writer = live;
        }
        Sealed { rows: writer.finish(), index }
    }
}

struct Sealed {
    rows: Bytes,
    index: Index,
}

impl Sealed {
    fn layer(&self) -> Layer<'_> {
        Layer { text: &self.rows, index: &self.index }
    }
}

#[derive(Default)]
pub struct Pending {
    open: Option<Open>,
    /// The open layer's earlier parts, oldest first. Each fills an entry of its own.
    parts: Vec<Arc<Sealed>>,
    /// One for each of those.
    annexes: Vec<Vec<u8>>,
    /// The parts of the sealed layers, oldest first, each with its layer's number.
    sealed: VecDeque<(u64, Arc<Sealed>)>,
    sealed_count: usize,
    sealed_bytes: usize,
    /// The bytes and rows that layers have lately had. A new one starts with room for as many.
    usual: (usize, usize),
    /// Random, because users choose the keys.
    hasher: RandomState,
}

impl Pending {
    /// `is_new` promises that no row has the key.
    pub(crate) fn write(&mut self, row: Row<'_>, is_new: bool) {
        let (bytes, rows) = self.usual;
        let open = self
            .open
            .get_or_insert_with(|| Open::with_capacity(FIRST_BYTES.max(bytes), FIRST_ROWS.max(rows)));
        open.write(self.hasher.hash_one(row.key), row, is_new);
    }

    pub(crate) fn annex(&mut self, records: &[u8]) {
        self.open.as_mut().expect("an annex follows writes").annex.extend_from_slice(records);
    }

    pub fn open_bytes(&self) -> usize {
        self.last_part_bytes() + self.parts.iter().map(|part| part.rows.len()).sum::<usize>()
    }

    fn last_part_bytes(&self) -> usize {
        self.open.as_ref().map_or(0, |open| open.writer.written().len() + open.annex.len())
    }

    pub fn bytes(&self) -> usize {
        self.open_bytes() + self.sealed_bytes
    }

    pub fn sealed_count(&self) -> usize {
        self.sealed_count
    }

    /// What has been written so far may commit without what follows.
    pub(crate) fn end_part_if_full(&mut self) {
        if self.last_part_bytes() >= FULL_ENTRY_BYTES {
            self.end_part();
        }
    }

    fn end_part(&mut self) {
        let Some(mut open) = self.open.take() else { return };
        self.annexes.push(std::mem::take(&mut open.annex));
        let follow = |usual: usize, last: usize, most| (usual - usual / 8).max(last).min(most);
        self.usual = (
            follow(self.usual.0, open.writer.written().len(), MOST_FIRST_BYTES),
            follow(self.usual.1, open.index.slots.len(), MOST_FIRST_ROWS),
        );
        self.parts.push(Arc::new(open.seal()));
    }

    /// Ends the open layer, if anything has been written, and gives its parts for the log.
    pub fn seal(&mut self, number: u64) -> Vec<Part> {
        self.end_part();
        self.sealed_bytes += self.open_bytes();
        self.sealed_count += usize::from(!self.parts.is_empty());
        let part = |(part, annex): (&Arc<Sealed>, _)| Part {
            rows: part.rows.clone(),
            packed: None,
            annex,
            is_tied: false,
        };
        let parts = self.parts.iter().zip(self.annexes.drain(..)).map(part).collect();
        self.sealed.extend(self.parts.drain(..).map(|part| (number, part)));
        parts
    }

    /// The same, for a group with other copies.
    pub fn seal_and_pack(&mut self, number: u64, packer: &mut Packer) -> Vec<Part> {
        let mut parts = self.seal(number);
        parts.iter_mut().for_each(|part| part.packed = Some(packer.pack(&part.rows)));
        parts
    }

    /// Forgets the layers up to this number.
    pub fn drop_applied(&mut self, applied: u64) {
        while let Some((number, part)) = self.sealed.pop_front_if(|(number, _)| *number <= applied) {
            self.sealed_bytes -= part.rows.len();
            self.sealed_count -= usize::from(self.sealed.front().is_none_or(|next| next.0 != number));
        }
    }

    /// One space as it is now, for another thread to read. Later writes do not change it.
    pub fn freeze<S: View>(&self, space: SpaceHash, applied: S) -> Frozen<S> {
        let has_space = |index: &Index| index.by_space.contains_key(&space);
        let mut newest_first = Vec::new();
        if let Some(open) = self.open.as_ref().filter(|open| has_space(&open.index)) {
            // Copying all is quicker than picking a large share.
            let is_large = open.layer().slots_of(space).nth(open.index.slots.len() / 8).is_some();
            newest_first.push(Arc::new(if is_large {
                Sealed { rows: Bytes::copy_from_slice(open.writer.written()), index: open.index.clone() }
            } else {
                let mut copy = Open::with_capacity(FIRST_BYTES, FIRST_ROWS);
                open.layer()
                    .rows_of(space)
                    .for_each(|row| copy.write(self.hasher.hash_one(row.key), row, false));
                copy.seal()
            }));
        }
        newest_first.extend(self.ended_parts().filter(|sealed| has_space(&sealed.index)).cloned());
        Frozen { newest_first, hasher: self.hasher.clone(), applied }
    }

    /// Newest first.
    fn ended_parts(&self) -> impl Iterator<Item = &Arc<Sealed>> {
        self.sealed.iter().map(|(_, part)| part).chain(&self.parts).rev()
    }

    fn newest_first(&self) -> impl Iterator<Item = Layer<'_>> {
        self.open.iter().map(Open::layer).chain(self.ended_parts().map(|part| part.layer()))
    }

    pub(crate) fn get(
        &self,
        below: &impl View,
        table: Table,
        key: &[u8],
    ) -> Result<Option<Bytes>, ReadError> {
        get(self.newest_first(), self.hasher.hash_one(key), below, table, key)
    }

    pub(crate) fn scan(&self, below: &impl View, range: Scan<'_>, visit: Visit<'_>) -> Result<(), ReadError> {
        scan(self.newest_first(), below, range, visit)
    }
}

/// See [`Pending::freeze`].
pub struct Frozen<S> {
    newest_first: Vec<Arc<Sealed>>,
    hasher: RandomState,
    applied: S,
}

impl<S: View> View for Frozen<S> {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        let layers = self.newest_first.iter().map(|sealed| sealed.layer());
        get(layers, self.hasher.hash_one(key), &self.applied, table, key)
    }

    fn scan(&self, range: Scan<'_>, visit: Visit<'_>) -> Result<(), ReadError> {
        scan(self.newest_first.iter().map(|sealed| sealed.layer()), &self.applied, range, visit)
    }
}

type Visit<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> bool;

fn get<'a>(
    mut newest_first: impl Iterator<Item = Layer<'a>>,
    hash: u64,
    below: &impl View,
    table: Table,
    key: &[u8],
) -> Result<Option<Bytes>, ReadError> {
    match newest_first.find_map(|layer| layer.row(layer.find(hash, table, key)?)) {
        Some(row) => Ok(row.value.map(Bytes::copy_from_slice)),
        None => below.get(table, key),
    }
}

fn scan<'a>(
    newest_first: impl Iterator<Item = Layer<'a>>,
    below: &impl View,
    scan: Scan<'_>,
    visit: Visit<'_>,
) -> Result<(), ReadError> {
    if scan.end.is_some_and(|end| end <= scan.start) {
        return Ok(());
    }
    let order = |a: &[u8], b: &[u8]| if scan.reverse { b.cmp(a) } else { a.cmp(b) };
    let mut rows = Vec::new();
    newest_first.for_each(|layer| layer.gather(scan, &mut rows));
    // The sort is stable, so each key's newest row stays.
    rows.sort_by(|a, b| order(a.key, b.key));
    rows.dedup_by_key(|row| row.key);
    let (mut above, mut going) = (rows.into_iter().peekable(), true);
    below.scan(scan, &mut |key, value| {
        while let Some(newer) = above.next_if(|newer| order(newer.key, key).is_le()) {
            going = newer.value.is_none_or(|value| visit(newer.key, value));
            if !going || newer.key == key {
                return going;
            }
        }
        going = visit(key, value);
        going
    })?;
    if going {
        above.all(|row| row.value.is_none_or(|value| visit(row.key, value)));
    }
    Ok(())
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

    fn key_of(number: u8) -> Vec<u8> {
        [&SpaceHash::from(number / 6).to_be_bytes()[..], &[number]].concat()
    }

    proptest! {
        #[test]
        fn reads_see_the_newest_write_wherever_it_is(
            steps in vec((0..2usize, 0..12u8, prop::option::of(vec(any::<u8>(), 0..3)), 0..16u8), 0..120),
            (start, end, reverse, limit) in (0..12u8, prop::option::of(0..13u8), any::<bool>(), 1..12usize),
        ) {
            let (mut pending, mut applied, mut expected) = <(Pending, MemoryTables, MemoryTables)>::default();
            let (mut entries, mut frozen) = (VecDeque::new(), Vec::new());
            let (start, end) = (key_of(start), end.map(key_of));
            let scan = Scan { table: Table::Data, start: &start, end: end.as_deref(), reverse };
            for (index, (table, key, value, then)) in (1..).zip(steps) {
                let row = Row { table: USED[table], key: &key_of(key), value: value.as_deref() };
                pending.write(row, value.is_some() && expected.get(row.table, row.key) == Ok(None));
                write(&mut expected, row);
                if then < 2 {
                    entries.push_back((index, pending.seal(index).remove(0).rows));
                } else if then == 2 && let Some((index, entry)) = entries.pop_front() {
                    Rows::of(&entry).unwrap().for_each(|row| write(&mut applied, row));
                    pending.drop_applied(index);
                } else if then == 3 {
                    frozen.push((pending.freeze(0, applied.clone()), expected.clone()));
                } else if then < 7 {
                    prop_assert_eq!(
                        first_rows(limit, |visit| pending.scan(&applied, scan, visit).unwrap()),
                        first_rows(limit, |visit| expected.scan(scan, visit).unwrap())
                    );
                }
            }
            for (table, key) in USED.into_iter().flat_map(|table| (0..12).map(move |key| (table, key_of(key)))) {
                prop_assert_eq!(pending.get(&applied, table, &key), expected.get(table, &key));
            }
            let first_space = Scan { start: &key_of(0), end: Some(&key_of(5)), ..scan };
            for (frozen, then) in frozen {
                prop_assert_eq!(frozen.get(Table::Queues, &key_of(3)), then.get(Table::Queues, &key_of(3)));
                prop_assert_eq!(
                    first_rows(limit, |visit| frozen.scan(first_space, visit).unwrap()),
                    first_rows(limit, |visit| then.scan(first_space, visit).unwrap())
                );
            }
        }
    }

    #[test]
    fn an_entry_has_only_the_last_write_of_a_key_and_none_of_a_row_that_came_and_went() {
        let mut pending = Pending::default();
        let writes = [
            (&b"header"[..], Some(&b"old"[..]), false),
            (b"event", Some(b"payload"), true),
            (b"header", Some(b"newer"), false),
            (b"event", None, false),
            (b"stored", Some(b"again"), false),
            (b"stored", None, false),
        ];
        for (key, value, is_new) in writes {
            pending.write(Row { table: Table::Queues, key, value }, is_new);
        }
        let entry = pending.seal(1).remove(0).rows;
        let rows = Vec::from_iter(Rows::of(&entry).unwrap().map(|row| (row.key, row.value)));
        assert_eq!(rows, [(&b"header"[..], Some(&b"newer"[..])), (b"stored", None)]);
    }
}
