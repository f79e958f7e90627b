//! Reading through the buffers into RocksDB.
//!
//! Only the newest buffer is still written. Readers lock a buffer for a few rows at a time, and never while
//! they call out or read the disk, so they do not hold up the writer.

use std::iter::repeat;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::RwLock;
use tidewell_model::storage::{ReadError, Scan, SharedView, Table, View};

use super::buffer::{BatchNumber, Buffer, Row};
use super::rocks::RocksSnapshot;
use crate::EngineWrite;
use crate::key::Key;

const ROWS_PER_LOCK: usize = 64;
/// It grows as needed, but its chains do not.
const NARROW_BUFFER_BYTES: usize = 256 << 10;
const ROW_OVERHEAD: usize = 128;

type Visit<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> bool;

pub type SharedBuffer = RwLock<Buffer>;

/// A buffer, on top of all that was written before it.
pub struct Layer {
    buffer: Arc<SharedBuffer>,
    /// Its form changes when RocksDB takes the buffer below, but never its rows.
    below: RwLock<Below>,
}

#[derive(Clone)]
pub enum Below {
    Layer(Arc<Layer>),
    Rocks(Arc<RocksSnapshot>),
}

impl Layer {
    pub fn new(buffer: Arc<SharedBuffer>, below: Below) -> Arc<Layer> {
        Arc::new(Layer { buffer, below: RwLock::new(below) })
    }

    pub fn as_of(&self, batch: BatchNumber) -> Stack<'_> {
        Stack { top: self, as_of: batch }
    }

    /// Puts `base` in the place of all but this many buffers, for snapshots too.
    pub fn keep_buffers(&self, count: usize, base: Arc<RocksSnapshot>) {
        match self.below() {
            Below::Layer(next) if count > 1 => next.keep_buffers(count - 1, base),
            _ => *self.below.write() = Below::Rocks(base),
        }
    }

    fn below(&self) -> Below {
        self.below.read().clone()
    }
}

/// Keeps the newest buffer of its time in memory for as long as it lives.
pub struct DiskSnapshot {
    pub(super) top: Arc<Layer>,
    /// The last that it sees.
    pub(super) batch: BatchNumber,
}

impl View for DiskSnapshot {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.top.as_of(self.batch).get(table, key)
    }

    fn scan(&self, scan: Scan<'_>, visit: Visit<'_>) -> Result<(), ReadError> {
        self.top.as_of(self.batch).scan(scan, visit)
    }

    /// Copies what the buffers have of those keys into a small one.
    fn narrowed(&self, scans: &[Scan<'_>], bytes: usize) -> Option<SharedView> {
        let mut layers = vec![self.top.clone()];
        let base = loop {
            match layers.last()?.below() {
                Below::Layer(next) => layers.push(next),
                base => break base,
            }
        };
        let (mut copy, mut copied) = (Buffer::with_capacity(NARROW_BUFFER_BYTES), 0);
        for (layer, &scan @ Scan { table, .. }) in layers.iter().rev().flat_map(|it| repeat(it).zip(scans)) {
            // They hide only older layers' rows, so they come first.
            for range in layer.buffer.read().cleared(table, self.batch) {
                copy.write(&[range.as_write()], 0);
            }
            for (key, value) in BufferRows::new(&layer.buffer, scan, self.batch) {
                copied += ROW_OVERHEAD + key.len() + value.as_ref().map_or(0, Bytes::len);
                if copied > bytes {
                    return None;
                }
                let put = value.as_ref().map(|value| EngineWrite::Put { table, key: &key, value });
                copy.write(&[put.unwrap_or(EngineWrite::Delete { table, key: &key })], 0);
            }
        }
        Some(Arc::new(DiskSnapshot { top: Layer::new(Arc::new(RwLock::new(copy)), base), batch: 0 }))
    }
}

#[derive(Clone, Copy)]
pub struct Stack<'a> {
    top: &'a Layer,
    as_of: BatchNumber,
}

impl Stack<'_> {
    fn read_below<T>(self, read: impl FnOnce(&dyn View) -> T) -> T {
        match self.top.below() {
            Below::Layer(next) => read(&next.as_of(self.as_of)),
            Below::Rocks(base) => read(&*base),
        }
    }
}

impl View for Stack<'_> {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        let buffered = self.top.buffer.read().get(table, key, self.as_of);
        buffered.map_or_else(|| self.read_below(|below| below.get(table, key)), Ok)
    }

    /// Merges the top buffer's rows into a scan of all that lies under it.
    fn scan(&self, scan: Scan<'_>, visit: Visit<'_>) -> Result<(), ReadError> {
        let top = &self.top.buffer;
        let cleared: Vec<_> = top.read().cleared(scan.table, self.as_of).cloned().collect();
        let mut newer = BufferRows::new(top, scan, self.as_of).peekable();
        let mut wants_more = true;
        let mut merge = |key: &[u8], value: &[u8]| {
            let mut hidden = cleared.iter().any(|range| range.contains(key));
            let is_due = |(next, _): &Row| if scan.reverse { &next[..] >= key } else { &next[..] <= key };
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

struct BufferRows<'a> {
    buffer: &'a SharedBuffer,
    scan: Scan<'a>,
    as_of: BatchNumber,
    fetched: std::vec::IntoIter<Row>,
    /// The last key fetched, if more may follow it.
    resume_after: Option<Key>,
}

impl<'a> BufferRows<'a> {
    fn new(buffer: &'a SharedBuffer, scan: Scan<'a>, as_of: BatchNumber) -> Self {
        let mut rows = BufferRows { buffer, scan, as_of, fetched: Default::default(), resume_after: None };
        rows.fetch();
        rows
    }

    fn fetch(&mut self) {
        let after = self.resume_after.take();
        let rows = self.buffer.read().rows(self.scan, after, self.as_of, ROWS_PER_LOCK);
        self.resume_after = rows.get(ROWS_PER_LOCK - 1).map(|(key, _)| key.clone());
        self.fetched = rows.into_iter();
    }
}

impl Iterator for BufferRows<'_> {
    type Item = Row;

    fn next(&mut self) -> Option<Row> {
        if self.fetched.len() == 0 && self.resume_after.is_some() {
            self.fetch();
        }
        self.fetched.next()
    }
}
