//! The rows that one lane's spaces have in a buffer.
//!
//! Each key has one entry, which names its newest value. A replaced value is kept while a snapshot from before
//! lives, and then its memory is used again.

use std::collections::VecDeque;
use std::ops::Bound::{Excluded, Included, Unbounded};

use bytes::Bytes;
use parking_lot::{Mutex, MutexGuard};
use tidewell_model::prefetch::prefetch;
use tidewell_model::storage::{Scan, Table};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::arena::{Arena, Block};
use super::directory::Directory;
use super::listing::{Listed, Listing, heads_of};
use super::pool::Pool;
use super::shortcuts::{Shortcut, Shortcuts};
use super::{ClearedRange, Moment, OwnedRow};
use crate::command::{Row, table_number};
use crate::key::{Key, first_of_each_in_order};

pub const ROWS_FETCHED_TOGETHER: usize = 32;
const MOST_ROWS_BEHIND: usize = 100_000;

/// An entry is these numbers, and then its key.
#[derive(Clone, Copy)]
enum Field {
    Written,
    Value,
    ValueLen,
    Earlier,
    KeyLen,
    /// Its place in [`Part::tables`].
    Table,
}

const FIELDS_BYTES: usize = (Field::Table as usize + 1) * size_of::<u32>();
const USUAL_ENTRY_BYTES: usize = FIELDS_BYTES + 48;

#[derive(Clone, Copy)]
struct Version {
    written: Moment,
    /// `None` for a deletion.
    value: Option<Block>,
    value_len: u32,
    /// How many versions the part had replaced once this took the place of one, or 0 if it did not.
    earlier: u32,
}

pub struct Part {
    arena: Arena,
    entries: Directory,
    /// Random, because users choose the keys.
    seed: u64,
    tables: Vec<(Table, Mutex<Listing>)>,
    /// Oldest first, each with the moment of its replacement.
    replaced: VecDeque<(Moment, Version)>,
    /// How many have left that queue.
    forgotten: u32,
    /// The entries that have been given a value since the oldest snapshot, oldest first.
    put: VecDeque<(Moment, Block)>,
    pub shortcuts: Mutex<Shortcuts>,
    pub cleared: Vec<ClearedRange>,
    listing_bytes: usize,
}

/// Reads entries.
#[derive(Clone, Copy)]
pub struct Keys<'a>(&'a Arena);

impl<'a> Keys<'a> {
    pub fn of(self, entry: Block) -> &'a [u8] {
        &self.0.at(entry)[FIELDS_BYTES..][..self.field(entry, Field::KeyLen) as usize]
    }

    pub fn in_order(self, group: &[Listed]) -> Vec<Block> {
        group.iter().for_each(|it| self.prefetch(it.entry));
        let keys = Vec::from_iter(group.iter().map(|it| self.of(it.entry)));
        first_of_each_in_order(keys.len(), |at| keys[at]).into_iter().map(|at| group[at].entry).collect()
    }

    fn field(self, entry: Block, field: Field) -> u32 {
        u32::from_ne_bytes(self.0.at(entry).as_chunks().0[field as usize])
    }

    pub fn prefetch(self, entry: Block) {
        let onward = self.0.at(entry);
        prefetch(onward.get(..USUAL_ENTRY_BYTES).unwrap_or(onward));
    }
}

impl Part {
    pub fn new(pool: &Pool) -> Self {
        Self {
            arena: Arena::new(pool.clone()),
            entries: Directory::new(pool.clone()),
            seed: rand::random(),
            tables: Vec::new(),
            replaced: VecDeque::new(),
            forgotten: 0,
            put: VecDeque::new(),
            shortcuts: Mutex::default(),
            cleared: Vec::new(),
            listing_bytes: 0,
        }
    }

    /// About how much memory it holds, which is more than its rows take in a file.
    pub fn bytes(&self) -> usize {
        let replaced = self.replaced.capacity() * size_of::<(Moment, Version)>();
        let put = self.put.capacity() * size_of::<(Moment, Block)>();
        self.arena.bytes() + self.entries.bytes() + self.listing_bytes + replaced + put
    }

    /// No snapshot is left from before `oldest`.
    pub fn forget_before(&mut self, oldest: Moment) {
        while let Some((_, version)) = self.replaced.pop_front_if(|(at, _)| *at <= oldest) {
            version.value.inspect(|&value| self.arena.free(value, version.value_len as usize));
            self.forgotten += 1;
        }
        self.put.drain(..self.put.partition_point(|(at, _)| *at <= oldest));
    }

    /// Takes up to [`ROWS_FETCHED_TOGETHER`], in short loops whose misses of the processor's cache overlap.
    /// What one loop has fetched is used by the next but one.
    pub fn write(&mut self, rows: &[Row<'_>], now: Moment) {
        let (mut hashes, mut values) = ([0; ROWS_FETCHED_TOGETHER], [None; ROWS_FETCHED_TOGETHER]);
        let hashes = &mut hashes[..rows.len()];
        hashes.iter_mut().zip(rows).for_each(|(hash, row)| *hash = self.hash(row.table, row.key));
        hashes.iter().for_each(|&hash| self.entries.prefetch(hash));
        for (block, row) in values.iter_mut().zip(rows) {
            *block = row.value.map(|value| (self.arena.allocate(value.len()), value));
            block.inspect(|&(block, value)| prefetch(&self.arena.at(block)[..value.len()]));
        }
        for &hash in &*hashes {
            self.entries.find(hash, |_| true).inspect(|&entry| self.keys().prefetch(entry));
        }
        for &(block, value) in values.iter().flatten() {
            self.arena.at_mut(block)[..value.len()].copy_from_slice(value);
        }
        for ((&Row { table, key, .. }, &hash), value) in rows.iter().zip(&*hashes).zip(values) {
            let (entry, earlier) = match self.find(hash, table, key) {
                Some(entry) => (entry, self.set_aside(entry, now)),
                None => (self.add(hash, table, key), 0),
            };
            self.set_value(entry, value.map(|(block, value)| (block, value.len())), now, earlier);
            if value.is_some() {
                self.put.push_back((now, entry));
                self.shortcuts.get_mut().note_row(table, key);
            }
        }
    }

    /// It is told of the rows that have come since its snapshot. Writes wait meanwhile, so one that is far behind is dropped.
    pub fn add_shortcut(&self, mut shortcut: Shortcut) {
        let since = self.put.range(self.put.partition_point(|(at, _)| *at <= shortcut.since)..);
        if since.len() <= MOST_ROWS_BEHIND {
            for &(_, entry) in since {
                let (table, _) = self.tables[self.keys().field(entry, Field::Table) as usize];
                shortcut.note_row(table, self.keys().of(entry));
            }
            self.shortcuts.lock().add(shortcut);
        }
    }

    pub fn clear(&mut self, range: ClearedRange) {
        let heads = heads_of((Included(&range.start[..]), range.end.as_deref().map_or(Unbounded, Excluded)));
        let listing = self.listing(range.table);
        let entries =
            listing.iter().flat_map(|it| it.all()).filter(|it| heads.contains(&it.head)).map(|it| it.entry);
        let is_hit =
            |&entry: &Block| range.contains(self.keys().of(entry)) && self.newest(entry).value.is_some();
        let hit = Vec::from_iter(entries.filter(is_hit));
        drop(listing);
        for entry in hit {
            let earlier = self.set_aside(entry, range.written);
            self.set_value(entry, None, range.written, earlier);
        }
        self.cleared.push(range);
    }

    /// `None` if older layers must be asked; `Some(None)` if the row was deleted.
    pub fn get(&self, table: Table, key: &[u8], as_of: Moment) -> Option<Option<Bytes>> {
        let own = self.find(self.hash(table, key), table, key).and_then(|entry| self.read(entry, as_of));
        own.or_else(|| self.cleared(table, as_of).any(|range| range.contains(key)).then_some(None))
    }

    pub fn cleared(&self, table: Table, as_of: Moment) -> impl Iterator<Item = &ClearedRange> {
        self.cleared.iter().filter(move |range| range.table == table && range.written <= as_of)
    }

    /// Looks at up to `limit` keys of a scan, going on from `after`. Also gives the last of them if more may follow.
    pub fn rows(
        &self,
        scan: Scan<'_>,
        after: Option<&[u8]>,
        as_of: Moment,
        limit: usize,
    ) -> (Vec<OwnedRow>, Option<Key>) {
        let (mut bounds, keys) = ((Included(scan.start), scan.end.map_or(Unbounded, Excluded)), self.keys());
        if let Some(after) = after {
            *(if scan.reverse { &mut bounds.1 } else { &mut bounds.0 }) = Excluded(after);
        }
        let entries =
            self.listing(scan.table).map_or(Vec::new(), |mut it| it.first(limit, bounds, scan.reverse, keys));
        let row =
            |&entry: &Block| self.read(entry, as_of).map(|value| (Key::from_slice(keys.of(entry)), value));
        (
            entries.iter().filter_map(row).collect(),
            entries.get(limit - 1).map(|&last| Key::from_slice(keys.of(last))),
        )
    }

    /// Those that it has a row or a deletion in.
    pub fn tables(&self) -> impl Iterator<Item = Table> {
        self.tables.iter().map(|(table, _)| *table)
    }

    pub fn listing(&self, table: Table) -> Option<MutexGuard<'_, Listing>> {
        self.place_of(table).map(|at| self.tables[at].1.lock())
    }

    pub fn keys(&self) -> Keys<'_> {
        Keys(&self.arena)
    }

    pub fn newest_value(&self, entry: Block) -> Option<&[u8]> {
        self.value(self.newest(entry))
    }

    fn hash(&self, table: Table, key: &[u8]) -> u32 {
        xxh3_64_with_seed(key, self.seed ^ u64::from(table_number(table))) as u32
    }

    fn place_of(&self, table: Table) -> Option<usize> {
        self.tables().position(|other| other == table)
    }

    fn find(&self, hash: u32, table: Table, key: &[u8]) -> Option<Block> {
        let (table, keys) = (self.place_of(table)? as u32, self.keys());
        self.entries.find(hash, |entry| keys.field(entry, Field::Table) == table && keys.of(entry) == key)
    }

    fn add(&mut self, hash: u32, table: Table, key: &[u8]) -> Block {
        let table = self.place_of(table).unwrap_or_else(|| {
            self.tables.push((table, Mutex::default()));
            self.tables.len() - 1
        });
        let entry = self.arena.allocate(FIELDS_BYTES + key.len());
        self.set(entry, [(Field::KeyLen, key.len() as u32), (Field::Table, table as u32)]);
        self.arena.at_mut(entry)[FIELDS_BYTES..][..key.len()].copy_from_slice(key);
        self.entries.insert(hash, entry);
        self.tables[table].1.get_mut().add(entry, Keys(&self.arena));
        self.listing_bytes += size_of::<Listed>();
        entry
    }

    /// Keeps the entry's newest version for snapshots, and returns the next one's [`Version::earlier`].
    fn set_aside(&mut self, entry: Block, now: Moment) -> u32 {
        self.replaced.push_back((now, self.newest(entry)));
        self.forgotten + self.replaced.len() as u32
    }

    fn set_value(&mut self, entry: Block, value: Option<(Block, usize)>, now: Moment, earlier: u32) {
        let (block, len) = value.map_or((0, 0), |(block, len)| (block.get(), len as u32));
        self.set(
            entry,
            [(Field::Written, now), (Field::Value, block), (Field::ValueLen, len), (Field::Earlier, earlier)],
        );
    }

    fn set(&mut self, entry: Block, numbers: impl IntoIterator<Item = (Field, u32)>) {
        let fields = self.arena.at_mut(entry)[..FIELDS_BYTES].as_chunks_mut().0;
        numbers.into_iter().for_each(|(field, number)| fields[field as usize] = number.to_ne_bytes());
    }

    fn newest(&self, entry: Block) -> Version {
        let field = |field| self.keys().field(entry, field);
        Version {
            written: field(Field::Written),
            value: Block::new(field(Field::Value)),
            value_len: field(Field::ValueLen),
            earlier: field(Field::Earlier),
        }
    }

    /// `None` if the key came later.
    fn read(&self, entry: Block, as_of: Moment) -> Option<Option<Bytes>> {
        let mut version = self.newest(entry);
        while version.written > as_of {
            version = self.replaced[(version.earlier.checked_sub(1)? - self.forgotten) as usize].1;
        }
        Some(self.value(version).map(Bytes::copy_from_slice))
    }

    fn value(&self, version: Version) -> Option<&[u8]> {
        version.value.map(|block| &self.arena.at(block)[..version.value_len as usize])
    }
}
