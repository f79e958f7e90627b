//! Recent writes, in memory, in the order in which they came.
//!
//! Nothing is ever overwritten, so a snapshot is just a batch's number. Nearly all reads ask for one row, and
//! most rows are never read here at all, so a write searches for nothing: it joins the chain of its key's
//! hash, and the list of its space. A scan sorts the end of that list, which is kept short by moving its keys
//! into a tree now and then.

use std::collections::{BTreeMap, BTreeSet};
use std::iter::successors;
use std::num::NonZeroU32;
use std::ops::Bound::{self, Excluded, Included, Unbounded};
use std::ops::RangeBounds;

use bytes::Bytes;
use tidewell_model::storage::{Period, Scan, Table};
use tidewell_model::{HashMap, ShardId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::EngineWrite;
use crate::command::{TABLES, table_number};
use crate::key::{Key, directed, first_of_each_in_order, head_of};

/// The most that a scan has to sort in one space.
const MAX_UNSORTED: usize = 256;
/// A tree's nodes are about two thirds full.
const SORTED_KEY_BYTES: usize = size_of::<Key>() * 3 / 2;
const SPACE_BYTES: usize = size_of::<(u64, SpaceKeys)>() * 2;
/// Every read checks every cleared range. Charging this much for one keeps them few.
const RANGE_BYTES: usize = 256 << 10;
/// A small row's size, so that a chain holds about one.
const BYTES_PER_CHAIN: usize = 192;
const ROWS_FETCHED_TOGETHER: usize = 64;

pub type BatchNumber = u64;

/// A key and its value, or `None` if it was deleted.
pub type Row = (Key, Option<Bytes>);

/// A place in [`Buffer::versions`], counted from 1.
type Link = Option<NonZeroU32>;

#[derive(Clone, Copy)]
struct Version {
    written: BatchNumber,
    /// Where the key starts in [`Buffer::text`]. The value follows it.
    start: usize,
    key_len: u32,
    value_len: u32,
    is_deletion: bool,
    table: Table,
    hash: u32,
    earlier_of_hash: Link,
}

impl Version {
    fn key<'a>(&self, text: &'a [u8]) -> &'a [u8] {
        &text[self.start..][..self.key_len as usize]
    }
}

/// The keys of one table that start with the same eight bytes.
#[derive(Default)]
struct SpaceKeys {
    /// Places in [`Buffer::versions`], oldest first. The keys of each full [`MAX_UNSORTED`] are in `sorted`.
    versions: Vec<u32>,
    sorted: BTreeSet<Key>,
}

#[derive(Default)]
struct Spaces {
    by_head: HashMap<u64, SpaceKeys>,
    heads: BTreeSet<u64>,
}

#[derive(Default)]
struct Tables {
    fixed: [Spaces; TABLES.len()],
    periods: BTreeMap<Period, Spaces>,
}

impl Tables {
    fn get(&self, table: Table) -> Option<&Spaces> {
        match table {
            Table::Period(period) => self.periods.get(&period),
            _ => Some(&self.fixed[usize::from(table_number(table))]),
        }
    }

    fn get_mut(&mut self, table: Table) -> &mut Spaces {
        match table {
            Table::Period(period) => self.periods.entry(period).or_default(),
            _ => &mut self.fixed[usize::from(table_number(table))],
        }
    }
}

/// Hides the rows in older layers.
#[derive(Clone)]
pub struct ClearedRange {
    written: BatchNumber,
    is_expiry: bool,
    table: Table,
    start: Vec<u8>,
    end: Option<Vec<u8>>,
}

impl ClearedRange {
    pub fn contains(&self, key: &[u8]) -> bool {
        &self.start[..] <= key && self.end.as_ref().is_none_or(|end| key < &end[..])
    }

    pub fn as_write(&self) -> EngineWrite<'_> {
        EngineWrite::DeleteRange { table: self.table, start: &self.start, end: self.end.as_deref() }
    }
}

pub struct Buffer {
    capacity: usize,
    text: Vec<u8>,
    versions: Vec<Version>,
    /// Each chain's newest version. Their number is a power of two.
    chains: Vec<Link>,
    /// Random, because users choose the keys.
    seed: u64,
    spaces: Tables,
    cleared: Vec<ClearedRange>,
    pub records: BTreeMap<ShardId, Bytes>,
    /// How many versions can be found. Between writes, all.
    indexed: usize,
    index_bytes: usize,
}

impl Buffer {
    /// It may grow beyond `bytes`, at the cost of a copy.
    pub fn with_capacity(bytes: usize) -> Self {
        Self {
            capacity: bytes,
            text: Vec::with_capacity(bytes + bytes / 4),
            versions: Vec::with_capacity(bytes / size_of::<Version>() / 2),
            chains: vec![None; (bytes / BYTES_PER_CHAIN).next_power_of_two()],
            seed: rand::random(),
            spaces: Default::default(),
            cleared: Vec::new(),
            records: BTreeMap::new(),
            indexed: 0,
            index_bytes: 0,
        }
    }

    /// An empty buffer in the same memory, which the kernel then need not clear and map again. The rest is in
    /// many small pieces, and takes milliseconds to drop.
    pub fn recycle(self) -> (Self, impl Send) {
        let Self { capacity, mut text, mut versions, mut chains, spaces, .. } = self;
        text.clear();
        versions.clear();
        chains.fill(None);
        (Self { capacity, text, versions, chains, ..Self::with_capacity(0) }, spaces)
    }

    pub fn capacity(&self) -> usize {
        self.capacity
    }

    /// About how much memory it holds.
    pub fn bytes(&self) -> usize {
        self.row_bytes() + size_of_val(&self.chains[..]) + self.index_bytes
    }

    /// About the most that its file takes.
    pub fn row_bytes(&self) -> usize {
        self.text.len() + size_of_val(&self.versions[..])
    }

    pub fn write(&mut self, batch: &[EngineWrite<'_>], number: BatchNumber) {
        for write in batch {
            match *write {
                EngineWrite::Put { table, key, value } => self.append(table, key, Some(value), number),
                EngineWrite::Delete { table, key } => self.append(table, key, None, number),
                EngineWrite::DeleteRange { table, start, end } => {
                    self.clear(Scan { table, start, end, reverse: false }, false, number);
                }
                EngineWrite::Expire { period, start, end } => {
                    self.clear(
                        Scan { table: Table::Period(period), start, end, reverse: false },
                        true,
                        number,
                    );
                }
                EngineWrite::Record { group, record } => {
                    self.records.insert(group, Bytes::copy_from_slice(record));
                }
            }
        }
        self.index();
    }

    fn clear(
        &mut self,
        scan @ Scan { table, start, end, .. }: Scan<'_>,
        is_expiry: bool,
        written: BatchNumber,
    ) {
        self.index();
        for (key, value) in self.rows(scan, None, written, usize::MAX) {
            value.inspect(|_| self.append(table, &key, None, written));
        }
        let (start, end) = (start.to_vec(), end.map(<[u8]>::to_vec));
        self.cleared.push(ClearedRange { written, is_expiry, table, start, end });
        self.index_bytes += RANGE_BYTES;
    }

    /// Those that it has a row or a deletion in.
    pub fn periods(&self) -> impl Iterator<Item = Period> {
        self.spaces.periods.keys().copied()
    }

    /// `None` if older layers must be asked; `Some(None)` if the row was deleted.
    pub fn get(&self, table: Table, key: &[u8], as_of: BatchNumber) -> Option<Option<Bytes>> {
        match self.find(table, key, as_of) {
            Some(version) => Some(self.value(version).map(Bytes::copy_from_slice)),
            None => self.cleared(table, as_of).any(|range| range.contains(key)).then_some(None),
        }
    }

    /// Up to `limit` rows of a scan, going on from `after`.
    pub fn rows(&self, scan: Scan<'_>, after: Option<Key>, as_of: BatchNumber, limit: usize) -> Vec<Row> {
        let is_empty = scan.end.is_some_and(|end| end <= scan.start);
        let Some(spaces) = self.spaces.get(scan.table).filter(|_| !is_empty) else { return Vec::new() };
        let mut bounds: (Bound<Key>, Bound<Key>) =
            (Included(Key::new(scan.start)), scan.end.map_or(Unbounded, |end| Excluded(Key::new(end))));
        if let Some(after) = after {
            *(if scan.reverse { &mut bounds.1 } else { &mut bounds.0 }) = Excluded(after);
        }
        let head = |bound: &Bound<Key>| match bound {
            Included(key) | Excluded(key) => Included(head_of(key)),
            Unbounded => Unbounded,
        };
        let rows_of = |head| {
            let space = &spaces.by_head[head];
            let is_seen = |key: &&Key| self.find(scan.table, key, as_of).is_some();
            let sorted = directed(space.sorted.range(bounds.clone()), scan.reverse).filter(is_seen);
            let mut keys: Vec<Key> = sorted.take(limit).cloned().collect();
            let unsorted = self.at(space.versions.as_chunks::<MAX_UNSORTED>().1);
            let unsorted =
                unsorted.filter(|version| version.written <= as_of).map(|it| Key::new(self.key(it)));
            keys.extend(unsorted.filter(|key| bounds.contains(key)));
            keys.sort();
            keys.dedup();
            directed(keys.into_iter(), scan.reverse)
        };
        let row = |key: Key| self.get(scan.table, &key, as_of).map(|value| (key, value));
        let heads = spaces.heads.range((head(&bounds.0), head(&bounds.1)));
        directed(heads, scan.reverse).flat_map(rows_of).filter_map(row).take(limit).collect()
    }

    pub fn cleared(&self, table: Table, as_of: BatchNumber) -> impl Iterator<Item = &ClearedRange> {
        self.cleared.iter().filter(move |range| range.table == table && range.written <= as_of)
    }

    /// One batch with the effect of all that were written, in the order of [`super::rocks`]' keys.
    pub fn net_writes(&self) -> impl Iterator<Item = EngineWrite<'_>> {
        let ranges =
            self.cleared.iter().map(|range| match (range.table, &range.start, range.end.as_deref()) {
                (Table::Period(period), start, end) if range.is_expiry => {
                    EngineWrite::Expire { period, start, end }
                }
                (table, start, end) => EngineWrite::DeleteRange { table, start, end },
            });
        let records = self.records.iter().map(|(&group, record)| EngineWrite::Record { group, record });
        let (fixed, periods) = (self.spaces.fixed.iter(), self.spaces.periods.values().rev());
        ranges.chain(self.net_rows(fixed)).chain(records).chain(self.net_rows(periods))
    }

    fn net_rows<'a>(
        &'a self,
        tables: impl Iterator<Item = &'a Spaces>,
    ) -> impl Iterator<Item = EngineWrite<'a>> {
        let spaces = tables.flat_map(|spaces| spaces.heads.iter().map(|head| &spaces.by_head[head]));
        let mut newest = spaces.flat_map(|space| self.newest_in_order(space));
        let pieces = std::iter::from_fn(move || {
            let piece: Vec<Version> = newest.by_ref().take(ROWS_FETCHED_TOGETHER).collect();
            piece.iter().for_each(|version| fetch(self.value(version).unwrap_or_default()));
            (!piece.is_empty()).then_some(piece)
        });
        pieces.flatten().map(|version| match (self.key(&version), self.value(&version)) {
            (key, Some(value)) => EngineWrite::Put { table: version.table, key, value },
            (key, None) => EngineWrite::Delete { table: version.table, key },
        })
    }

    /// Each key's last version. Short loops let the processor fetch many at once, where a sort would wait for each.
    fn newest_in_order(&self, space: &SpaceKeys) -> impl Iterator<Item = Version> {
        let versions: Vec<Version> = self.at(&space.versions).rev().copied().collect();
        versions.iter().for_each(|version| fetch(self.key(version)));
        let places = first_of_each_in_order(versions.len(), |at| self.key(&versions[at]));
        places.into_iter().map(move |at| versions[at])
    }

    fn append(&mut self, table: Table, key: &[u8], value: Option<&[u8]>, written: BatchNumber) {
        self.versions.push(Version {
            written,
            start: self.text.len(),
            key_len: key.len() as u32,
            value_len: value.map_or(0, <[u8]>::len) as u32,
            is_deletion: value.is_none(),
            table,
            hash: self.hash(table, key),
            earlier_of_hash: None,
        });
        self.text.extend_from_slice(key);
        self.text.extend_from_slice(value.unwrap_or_default());
    }

    /// Makes the appended versions findable, in short loops whose misses of the CPU's cache overlap.
    fn index(&mut self) {
        let new = std::mem::replace(&mut self.indexed, self.versions.len())..self.versions.len();
        for at in new.clone() {
            let chain = self.chain(self.versions[at].hash);
            self.versions[at].earlier_of_hash = self.chains[chain];
            self.chains[chain] = NonZeroU32::new(at as u32 + 1);
        }
        for at in new {
            let key = |at: usize| self.versions[at].key(&self.text);
            let (head, spaces) = (head_of(key(at)), self.spaces.get_mut(self.versions[at].table));
            let space = spaces.by_head.entry(head).or_insert_with(|| {
                spaces.heads.insert(head);
                self.index_bytes += SPACE_BYTES;
                SpaceKeys { versions: Vec::with_capacity(16), sorted: BTreeSet::new() }
            });
            space.versions.push(at as u32);
            self.index_bytes += 2 * size_of::<u32>();
            if let ([.., filled], []) = space.versions.as_chunks::<MAX_UNSORTED>() {
                let keys = filled.map(|at| key(at as usize));
                keys.iter().for_each(|key| fetch(key));
                for at in first_of_each_in_order(keys.len(), |at| keys[at]) {
                    let key = Key::new(keys[at]);
                    let bytes = SORTED_KEY_BYTES + key.heap_bytes();
                    self.index_bytes += if space.sorted.insert(key) { bytes } else { 0 };
                }
            }
        }
    }

    fn find(&self, table: Table, key: &[u8], as_of: BatchNumber) -> Option<&Version> {
        // Most keys are looked for in periods that have ended.
        self.spaces.get(table)?;
        let hash = self.hash(table, key);
        let newest = self.follow(self.chains[self.chain(hash)]);
        successors(newest, |version| self.follow(version.earlier_of_hash)).find(|version| {
            (version.hash, version.table) == (hash, table)
                && version.written <= as_of
                && self.key(version) == key
        })
    }

    fn at(&self, places: &[u32]) -> impl DoubleEndedIterator<Item = &Version> {
        places.iter().map(|&at| &self.versions[at as usize])
    }

    fn hash(&self, table: Table, key: &[u8]) -> u32 {
        xxh3_64_with_seed(key, self.seed ^ u64::from(table_number(table))) as u32
    }

    fn chain(&self, hash: u32) -> usize {
        hash as usize & (self.chains.len() - 1)
    }

    fn follow(&self, link: Link) -> Option<&Version> {
        link.map(|link| &self.versions[link.get() as usize - 1])
    }

    fn key(&self, version: &Version) -> &[u8] {
        version.key(&self.text)
    }

    fn value(&self, version: &Version) -> Option<&[u8]> {
        let value = &self.text[version.start + version.key_len as usize..][..version.value_len as usize];
        (!version.is_deletion).then_some(value)
    }
}

/// Brings the start of `bytes` into the processor's cache, without waiting for it.
fn fetch(bytes: &[u8]) {
    let lines = bytes.iter().step_by(64).take(16).chain(bytes.last());
    std::hint::black_box(lines.fold(0, |any, byte| any | byte));
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;

    fn key_of((space, row): (u8, u8)) -> Vec<u8> {
        [&[space; 8][..], &[row]].concat()
    }

    proptest! {
        /// With enough writes to a space that most of its keys have moved into its tree.
        #[test]
        fn scans_in_pieces_see_each_batch_as_it_was(
            writes in vec(((0..3u8, any::<u8>()), any::<Option<u8>>()), 0..8 * MAX_UNSORTED),
            (start, end) in ((0..2u8, any::<u8>()), (1..4u8, any::<u8>())),
            (as_of, piece, reverse) in (0..8 * MAX_UNSORTED, 1..100usize, any::<bool>()),
        ) {
            let (mut buffer, mut expected) = (Buffer::with_capacity(4096), BTreeMap::new());
            let (table, start, end) = (Table::Data, key_of(start), key_of(end));
            for (number, (key, value)) in (1..).zip(writes) {
                let (key, value) = (key_of(key), value.map(|value| Bytes::from(vec![value])));
                let write = match &value {
                    Some(value) => EngineWrite::Put { table, key: &key, value },
                    None => EngineWrite::Delete { table, key: &key },
                };
                buffer.write(&[write], number);
                if number <= as_of as u64 && start <= key && key < end {
                    expected.insert(key, value);
                }
            }
            let scan = Scan { table, start: &start, end: Some(&end), reverse };
            let fetch = |after| Some(buffer.rows(scan, after, as_of as u64, piece));
            let pieces = successors(fetch(None), |rows| fetch(Some(rows.last()?.0.clone())));
            let found: Vec<_> = pieces.flatten().map(|(key, value)| (key.to_vec(), value)).collect();
            prop_assert_eq!(found, directed(expected.into_iter(), reverse).collect::<Vec<_>>());
        }
    }
}
