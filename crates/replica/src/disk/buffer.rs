//! Recent writes, sorted, in memory: the newest value of each row, and older ones while snapshots need them.
//!
//! Batches are numbered, and a snapshot is such a number. A value that a snapshot can see moves to a queue
//! when it is overwritten, linked from its successor, and leaves the queue's front once every snapshot is at
//! least as new as the overwrite. So taking a snapshot copies nothing, and a write searches one tree once.

use std::collections::btree_map::Entry;
use std::collections::{BTreeMap, VecDeque};
use std::ops::Bound::{self, Excluded, Included, Unbounded};

use bytes::Bytes;
use tidewell_model::ShardId;
use tidewell_model::storage::{Scan, Table};

use super::key::Key;
use crate::EngineWrite;

const TABLES: [Table; 5] = [Table::Spaces, Table::Data, Table::Queues, Table::History, Table::Control];
/// A tree's nodes are about two thirds full.
const ROW_BYTES: usize = size_of::<(Key, Version)>() * 3 / 2;
/// Every read checks every cleared range. Charging this much for one keeps them few.
const RANGE_BYTES: usize = 256 << 10;

pub type BatchNumber = u64;

/// A key and its value, or `None` if it was deleted.
pub type Row = (Key, Option<Bytes>);

struct Version {
    written: BatchNumber,
    value: Option<Bytes>,
    /// Counted from the first value that ever entered [`Overwritten::queue`].
    previous: Option<u32>,
}

impl Version {
    fn value_bytes(&self) -> usize {
        self.value.as_ref().map_or(0, Bytes::len)
    }
}

#[derive(Default)]
struct Overwritten {
    /// Each with the batch that overwrote it.
    queue: VecDeque<(BatchNumber, Version)>,
    popped: u32,
}

/// Hides the rows in older layers.
#[derive(Clone)]
pub struct ClearedRange {
    written: BatchNumber,
    table: Table,
    start: Vec<u8>,
    end: Option<Vec<u8>>,
}

impl ClearedRange {
    pub fn contains(&self, key: &[u8]) -> bool {
        &self.start[..] <= key && self.end.as_ref().is_none_or(|end| key < &end[..])
    }
}

#[derive(Default)]
pub struct Buffer {
    tables: [BTreeMap<Key, Version>; TABLES.len()],
    overwritten: Overwritten,
    cleared: Vec<ClearedRange>,
    pub records: BTreeMap<ShardId, Bytes>,
    bytes: usize,
}

/// The oldest and the newest of the snapshots that read this buffer while it is written.
#[derive(Clone, Copy)]
pub struct Readers {
    pub oldest: BatchNumber,
    pub newest: BatchNumber,
}

impl Buffer {
    /// About how much memory it holds.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn write(&mut self, batch: &[EngineWrite<'_>], number: BatchNumber, readers: Option<Readers>) {
        self.forget_overwritten(readers.map_or(number, |readers| readers.oldest));
        let version = |value| Version { written: number, value, previous: None };
        for write in batch {
            match *write {
                EngineWrite::Put { table, key, value } => {
                    self.set(table, Key::new(key), version(Some(Bytes::copy_from_slice(value))), readers);
                }
                EngineWrite::Delete { table, key } => self.set(table, Key::new(key), version(None), readers),
                EngineWrite::DeleteRange { table, start, end } => {
                    let scan = Scan { table, start, end, reverse: false };
                    for (key, _) in self.rows(scan, None, number, usize::MAX) {
                        self.set(table, key, version(None), readers);
                    }
                    let (start, end) = (start.to_vec(), end.map(<[u8]>::to_vec));
                    self.cleared.push(ClearedRange { written: number, table, start, end });
                    self.bytes += RANGE_BYTES;
                }
                EngineWrite::Record { group, record } => {
                    self.records.insert(group, Bytes::copy_from_slice(record));
                }
            }
        }
    }

    /// `None` if older layers must be asked; `Some(None)` if the row was deleted.
    pub fn get(&self, table: Table, key: &[u8], as_of: BatchNumber) -> Option<Option<Bytes>> {
        match self.tables[table as usize].get(&Key::new(key)).and_then(|newest| self.seen(newest, as_of)) {
            Some(version) => Some(version.value.clone()),
            None => self.cleared(table, as_of).any(|range| range.contains(key)).then_some(None),
        }
    }

    /// Up to `limit` rows of a scan, going on from `after`.
    pub fn rows(&self, scan: Scan<'_>, after: Option<Key>, as_of: BatchNumber, limit: usize) -> Vec<Row> {
        if scan.end.is_some_and(|end| end <= scan.start) {
            return Vec::new();
        }
        let mut bounds: (Bound<Key>, Bound<Key>) =
            (Included(Key::new(scan.start)), scan.end.map_or(Unbounded, |end| Excluded(Key::new(end))));
        if let Some(after) = after {
            *(if scan.reverse { &mut bounds.1 } else { &mut bounds.0 }) = Excluded(after);
        }
        let rows = self.tables[scan.table as usize]
            .range(bounds)
            .filter_map(|(key, newest)| Some((key.clone(), self.seen(newest, as_of)?.value.clone())));
        if scan.reverse { rows.rev().take(limit).collect() } else { rows.take(limit).collect() }
    }

    pub fn cleared(&self, table: Table, as_of: BatchNumber) -> impl Iterator<Item = &ClearedRange> {
        self.cleared.iter().filter(move |range| range.table == table && range.written <= as_of)
    }

    /// One batch with the effect of all that were written, each table's rows in order.
    pub fn net_writes(&self) -> impl Iterator<Item = EngineWrite<'_>> {
        let ranges = self.cleared.iter().map(|range| EngineWrite::DeleteRange {
            table: range.table,
            start: &range.start,
            end: range.end.as_deref(),
        });
        let rows = TABLES.into_iter().flat_map(|table| {
            self.tables[table as usize].iter().map(move |(key, newest)| match &newest.value {
                Some(value) => EngineWrite::Put { table, key, value },
                None => EngineWrite::Delete { table, key },
            })
        });
        let records = self.records.iter().map(|(&group, record)| EngineWrite::Record { group, record });
        ranges.chain(rows).chain(records)
    }

    fn set(&mut self, table: Table, key: Key, version: Version, readers: Option<Readers>) {
        self.bytes += version.value_bytes();
        match self.tables[table as usize].entry(key) {
            Entry::Vacant(vacant) => {
                self.bytes += ROW_BYTES + vacant.key().heap_bytes();
                vacant.insert(version);
            }
            Entry::Occupied(occupied) => {
                let newest = occupied.into_mut();
                let old = std::mem::replace(newest, version);
                if readers.is_some_and(|readers| old.written <= readers.newest) {
                    let Overwritten { queue, popped } = &mut self.overwritten;
                    newest.previous = Some(popped.wrapping_add(queue.len() as u32));
                    queue.push_back((newest.written, old));
                    self.bytes += ROW_BYTES;
                } else {
                    newest.previous = old.previous;
                    self.bytes -= old.value_bytes();
                }
            }
        }
    }

    fn forget_overwritten(&mut self, oldest_reader: BatchNumber) {
        let Overwritten { queue, popped } = &mut self.overwritten;
        while let Some((_, old)) = queue.pop_front_if(|(overwritten, _)| *overwritten <= oldest_reader) {
            *popped = popped.wrapping_add(1);
            self.bytes -= ROW_BYTES + old.value_bytes();
        }
    }

    fn seen<'a>(&'a self, mut version: &'a Version, as_of: BatchNumber) -> Option<&'a Version> {
        while version.written > as_of {
            let position = version.previous?.wrapping_sub(self.overwritten.popped);
            version = &self.overwritten.queue[position as usize].1;
        }
        Some(version)
    }
}
