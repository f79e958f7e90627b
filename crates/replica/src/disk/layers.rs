//! Reading through the buffers into RocksDB.
//!
//! Only the newest buffer is still written. Readers lock a buffer for a few rows at a time, and never while
//! they call out or read the disk, so they do not hold up the writer.

use std::iter::repeat;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::RwLock;
use tidewell_model::storage::{Footprint, ReadError, Scan, SharedView, Table, View};

use super::buffer::{Buffer, Moment, OwnedRow, Pool, Times};
use super::rocks::RocksSnapshot;
use super::tombstones::{Visit, Wader, note_passed};
use crate::key::is_ahead;
use crate::{EngineWrite, Waiting};

const ROW_OVERHEAD: usize = 128;

/// A buffer, on top of all that was written before it.
pub struct Layer {
    buffer: Arc<Buffer>,
    /// Its form changes when RocksDB takes the buffer below, but never its rows.
    below: RwLock<Below>,
}

#[derive(Clone)]
pub enum Below {
    Layer(Arc<Layer>),
    Rocks(Arc<RocksSnapshot>),
}

impl Layer {
    pub fn new(buffer: Arc<Buffer>, below: Below) -> Arc<Layer> {
        Arc::new(Layer { buffer, below: RwLock::new(below) })
    }

    pub fn as_of(&self, moment: Moment) -> Stack<'_> {
        Stack { top: self, as_of: moment }
    }

    pub fn wader(&self, as_of: Moment) -> Wader<'_, Stack<'_>> {
        Wader { layers: self.as_of(as_of), newest: &self.buffer, as_of }
    }

    /// Puts `base` in the place of all but this many buffers, for snapshots too.
    pub fn keep_buffers(&self, count: usize, base: Arc<RocksSnapshot>) {
        match self.below() {
            Below::Layer(next) if count > 1 => next.keep_buffers(count - 1, base),
            _ => *self.below.write() = Below::Rocks(base),
        }
    }

    pub fn below(&self) -> Below {
        self.below.read().clone()
    }
}

/// Keeps the newest buffer of its time in memory for as long as it lives, with all values that are written over in it.
pub struct DiskSnapshot {
    pub(super) top: Arc<Layer>,
    /// Of the top buffer. The engine counts those who hold it.
    pub(super) moment: Arc<Moment>,
    pub(super) waiting: Waiting,
}

impl DiskSnapshot {
    /// Does a lane's share of applying, which would otherwise fall to the engine's writer or to a reader.
    pub fn index_rows_of(&self, lane: usize) {
        self.top.buffer.catch_up(lane);
    }
}

impl View for DiskSnapshot {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.waiting.get(&self.top.as_of(*self.moment), table, key)
    }

    fn scan(&self, scan: Scan<'_>, visit: Visit<'_>) -> Result<(), ReadError> {
        self.waiting.scan(&self.top.wader(*self.moment), scan, visit)
    }

    fn footprint(&self, scan: Scan<'_>) -> Footprint {
        self.top.as_of(*self.moment).footprint(scan)
    }

    /// Copies what the buffers have of those keys into a small one.
    fn narrowed(&self, scans: &[Scan<'_>], bytes: usize) -> Option<SharedView> {
        // Their deltas lie outside the scans.
        if scans.iter().any(|&scan| !self.waiting.keys_in(scan).is_empty()) {
            return None;
        }
        let mut layers = vec![(self.top.clone(), *self.moment)];
        let base = loop {
            match layers.last()?.0.below() {
                Below::Layer(next) => layers.push((next, Moment::MAX)),
                base => break base,
            }
        };
        let (copy, mut copied) = (Buffer::new(1, &Pool::default()), 0);
        for (&(ref layer, as_of), &scan @ Scan { table, .. }) in
            layers.iter().rev().flat_map(|it| repeat(it).zip(scans))
        {
            // They hide only older layers' rows, so they come first.
            for range in layer.buffer.cleared(scan, as_of) {
                copy.write(&[range.as_write()], Times::default());
            }
            for (key, value) in layer.buffer.rows(scan, as_of) {
                copied += ROW_OVERHEAD + key.len() + value.as_ref().map_or(0, Bytes::len);
                if copied > bytes {
                    return None;
                }
                let put = value.as_ref().map(|value| EngineWrite::Put { table, key: &key, value });
                copy.write(&[put.unwrap_or(EngineWrite::Delete { table, key: &key })], Times::default());
            }
        }
        copy.catch_up(0);
        Some(Arc::new(DiskSnapshot {
            top: Layer::new(Arc::new(copy), base),
            moment: Arc::default(),
            waiting: self.waiting.clone(),
        }))
    }
}

#[derive(Clone, Copy)]
pub struct Stack<'a> {
    top: &'a Layer,
    as_of: Moment,
}

impl Stack<'_> {
    fn read_below<T>(self, read: impl FnOnce(&dyn View) -> T) -> T {
        match self.top.below() {
            Below::Layer(next) => read(&next.as_of(Moment::MAX)),
            Below::Rocks(base) => read(&*base),
        }
    }
}

impl View for Stack<'_> {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        let buffered = self.top.buffer.get(table, key, self.as_of);
        buffered.map_or_else(|| self.read_below(|below| below.get(table, key)), Ok)
    }

    fn footprint(&self, scan: Scan<'_>) -> Footprint {
        let below = self.read_below(|below| below.footprint(scan));
        let rows = self.top.buffer.rows(scan, self.as_of);
        let bytes: usize = rows.filter_map(|(key, value)| Some(key.len() + value?.len())).sum();
        Footprint { in_memory: below.in_memory + bytes as u64, ..below }
    }

    /// Merges the top buffer's rows into a scan of all that lies under it.
    fn scan(&self, scan: Scan<'_>, visit: Visit<'_>) -> Result<(), ReadError> {
        let cleared = self.top.buffer.cleared(scan, self.as_of);
        let newer = self.top.buffer.rows(scan, self.as_of);
        let mut newer = newer.inspect(|(_, value)| note_passed(value.is_none().into())).peekable();
        let mut wants_more = true;
        let mut merge = |key: &[u8], value: &[u8]| {
            let mut hidden = cleared.iter().any(|range| range.contains(key));
            let is_due = |(next, _): &OwnedRow| !is_ahead(key, next, scan.reverse);
            while wants_more && let Some((next, value)) = newer.next_if(is_due) {
                hidden |= &next[..] == key;
                wants_more = value.is_none_or(|value| visit(&next, &value));
            }
            wants_more = wants_more && (hidden || visit(key, value));
            wants_more
        };
        self.read_below(|below| below.scan(scan, &mut merge))?;
        if wants_more {
            newer.all(|(key, value)| value.is_none_or(|value| visit(&key, &value)));
        }
        Ok(())
    }
}
