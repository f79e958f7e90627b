//! The engine: write-back buffers in front of RocksDB.
//!
//! The log is the source of truth, so applied writes may wait in memory. Another thread sorts a full buffer,
//! leaves out the rows that were rewritten or soon deleted, and gives the rest to RocksDB as one file.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Weak};

use bytes::Bytes;
use crossbeam_channel::Receiver;
use tidewell_model::ShardId;
use tidewell_model::storage::{HashRange, Period, ReadError, Scan, Table, View};

use super::buffer::BatchNumber;
use super::layers::{Below, DiskSnapshot, Layer, SharedBuffer};
use super::reclaim::Reclaimer;
use super::rocks::{Rocks, RocksSnapshot, Shrinkage};
use super::spares::Spares;
use super::tuning::Budget;
use super::worker::{Worker, giving_way};
use super::write_back::{self, Job, Written};
use super::{DataFolder, OpenError};
use crate::{Engine, EngineWrite, WriteError};

// Both work in bursts of seconds, which requests should not wait behind. Neither may starve on a busy machine.
const COMPACTION_NICENESS: i32 = 10;
const WRITE_BACK_NICENESS: i32 = 5;
// How full the newest buffer is when the one before must be hurried, and when it is itself ready to be flushed.
const FILL_WITHOUT_RESTS: f64 = 0.75;
const FILL_FOR_FLUSH: f64 = 0.96;

pub struct DiskEngine {
    top: Arc<Layer>,
    /// Those of all layers, newest first, and at least one.
    buffers: Vec<Arc<SharedBuffer>>,
    spares: Spares,
    last_batch: BatchNumber,
    write_back: Worker<Job>,
    written: Receiver<Written>,
    compactor: Worker<Shrinkage>,
    /// RocksDB as the buffers have found it, oldest first, each with what had been deleted by then. A compaction
    /// would keep those rows while an earlier one lives.
    bases: VecDeque<(Weak<RocksSnapshot>, Shrinkage)>,
    failure: Option<WriteError>,
    pub(super) rocks: Arc<Rocks>,
    _reclaimer: Reclaimer,
}

impl DiskEngine {
    pub(super) fn open(
        folder: &Arc<DataFolder>,
        fresh: bool,
        memory_bytes: usize,
    ) -> Result<Self, OpenError> {
        let budget = Budget::of(memory_bytes);
        // RocksDB starts its threads as it opens.
        let rocks = Arc::new(giving_way(COMPACTION_NICENESS, || Rocks::open(folder, fresh, &budget))?);
        let (write_back, written) = giving_way(WRITE_BACK_NICENESS, || write_back::start(rocks.clone()))?;
        let compacted = rocks.clone();
        let compact = move |shrinkage| compacted.compact_emptied(shrinkage);
        let compactor = giving_way(COMPACTION_NICENESS, || Worker::start("state-compact", compact))?;
        // The copies of a shard take the same writes, and would otherwise all compact at the same moment.
        let mut spares = Spares::new(budget.buffer_bytes - rand::random_range(0..=budget.buffer_bytes / 8));
        let buffers = vec![Arc::new(SharedBuffer::new(spares.take(&[]).0))];
        let (base, measured) = (Arc::new(rocks.snapshot()), rocks.clone());
        Ok(DiskEngine {
            // The first stands for those of earlier processes.
            bases: [(Weak::new(), Shrinkage::default()), (Arc::downgrade(&base), Shrinkage::unknown())]
                .into(),
            top: Layer::new(buffers[0].clone(), Below::Rocks(base)),
            buffers,
            spares,
            last_batch: 0,
            write_back,
            written,
            compactor,
            failure: None,
            rocks,
            _reclaimer: Reclaimer::start(folder.state_path(), move || {
                measured.measure_headroom();
                measured.free_disk()
            })?,
        })
    }

    /// Does not wait for the disk. Another thread calls `done` when all that was written before is there.
    pub fn flush(&mut self, done: impl FnOnce(Result<(), WriteError>) + Send + 'static) {
        self.start_buffer();
        self.write_back.give(Job::Flush(Box::new(done)));
    }

    /// A function with which any thread can free the write buffers that are not in use.
    pub fn spares_dropper(&self) -> impl Fn() + Send + use<> {
        self.spares.dropper()
    }

    /// What has been written, and takes no disk yet.
    pub fn buffered_bytes(&self) -> u64 {
        let unwritten = self.buffers.iter().take(self.buffers.len() - self.written.len());
        unwritten.map(|buffer| buffer.read().row_bytes() as u64).sum()
    }

    /// The most that compactions of what is on the disk may yet add to it.
    pub fn room_to_compact(&self) -> u64 {
        self.rocks.room_to_compact()
    }

    /// Compactions are kept small enough for this much free disk.
    pub fn note_free_disk(&self, bytes: u64) {
        self.rocks.note_free_disk(bytes);
    }

    fn start_buffer(&mut self) {
        self.write_back.give(Job::Write(self.buffers[0].clone()));
        let (empty, rest) = self.spares.take(&self.buffers);
        self.write_back.give(Job::Drop(Box::new(rest)));
        self.buffers.insert(0, Arc::new(SharedBuffer::new(empty)));
        self.top = Layer::new(self.buffers[0].clone(), Below::Layer(self.top.clone()));
    }

    /// Of the newest buffer.
    fn fill(&self) -> f64 {
        let newest = self.buffers[0].read();
        newest.bytes() as f64 / newest.capacity() as f64
    }

    /// Whether no buffer is free, and less room is left than in a small one of which this share is used.
    fn is_into_last_buffer(&self, share: f64) -> bool {
        let buffers = self.buffers.len() - self.written.len();
        let lacks_room = || {
            let newest = self.buffers[0].read();
            newest.bytes() + ((1.0 - share) * self.spares.small_bytes() as f64) as usize > newest.capacity()
        };
        buffers > Budget::BUFFERS || (buffers == Budget::BUFFERS && lacks_room())
    }

    /// A buffer should be in RocksDB before the next is full.
    fn pace_write_back(&self) {
        let has_backlog = self.buffers.len() >= Budget::BUFFERS;
        self.rocks.write_back.set(if has_backlog { 1.0 } else { self.fill() / FILL_WITHOUT_RESTS });
    }

    /// Lets go of the buffers that RocksDB has taken. Waits only if it is so far behind that memory would grow.
    pub fn retire_buffers(&mut self) -> Result<(), WriteError> {
        while self.failure.is_none() && (self.is_into_last_buffer(1.0) || !self.written.is_empty()) {
            match self.written.recv().expect("the write-back thread has panicked") {
                Ok((base, shrunk)) => {
                    let oldest = self.buffers.pop().expect("a written buffer is among the layers");
                    let base = Arc::new(base);
                    self.bases.push_back((Arc::downgrade(&base), shrunk));
                    self.top.keep_buffers(self.buffers.len(), base);
                    self.spares.keep(oldest, &self.buffers);
                }
                Err(failure) => self.failure = Some(failure),
            }
        }
        self.compact_unread();
        self.failure.clone().map_or(Ok(()), Err)
    }

    /// Has the deleted rows compacted that no snapshot can read any more.
    pub fn compact_unread(&mut self) {
        while self.bases.pop_front_if(|(base, _)| base.strong_count() == 0).is_some() {
            if let Some((_, shrunk)) = self.bases.front_mut().filter(|(_, shrunk)| !shrunk.is_empty()) {
                self.compactor.give(std::mem::take(shrunk));
            }
        }
    }
}

impl View for DiskEngine {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.top.as_of(self.last_batch).get(table, key)
    }

    fn scan(&self, scan: Scan<'_>, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), ReadError> {
        self.top.as_of(self.last_batch).scan(scan, visit)
    }
}

impl Engine for DiskEngine {
    type Snapshot = DiskSnapshot;

    fn snapshot(&self) -> DiskSnapshot {
        DiskSnapshot { top: self.top.clone(), batch: self.last_batch }
    }

    fn write(&mut self, batch: &[EngineWrite<'_>]) -> Result<(), WriteError> {
        self.retire_buffers()?;
        if self.fill() > 1.0 {
            self.start_buffer();
        }
        self.last_batch += 1;
        self.buffers[0].write().write(batch, self.last_batch);
        self.pace_write_back();
        Ok(())
    }

    fn is_behind(&self) -> bool {
        self.is_into_last_buffer(1.0 / 3.0) || self.rocks.is_crowded()
    }

    fn is_ready_for_flush(&self) -> bool {
        self.buffers.len() < Budget::BUFFERS && self.fill() > FILL_FOR_FLUSH
    }

    fn has_bad_file(&self) -> bool {
        self.rocks.bad_file().is_some()
    }

    fn readable_copies(&self) -> BTreeSet<ShardId> {
        self.rocks.readable_copies()
    }

    fn is_full(&self) -> bool {
        self.is_into_last_buffer(2.0 / 3.0)
    }

    fn has_room_to_flush(&self) -> bool {
        self.buffers.len() - self.written.len() < Budget::BUFFERS
    }

    fn records(&self) -> Result<Vec<(ShardId, Bytes)>, ReadError> {
        let mut records = BTreeMap::from_iter(self.rocks.records()?);
        for buffer in self.buffers.iter().rev() {
            records.extend(buffer.read().records.clone());
        }
        Ok(records.into_iter().collect())
    }

    fn periods(&self) -> BTreeSet<Period> {
        let mut periods = self.rocks.periods();
        self.buffers.iter().for_each(|buffer| periods.extend(buffer.read().periods()));
        periods
    }

    fn size(&self, range: HashRange) -> u64 {
        self.rocks.size(range)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn put(engine: &mut DiskEngine, key: &[u8], value: &[u8]) {
        engine.write(&[EngineWrite::Put { table: Table::Data, key, value }]).unwrap();
    }

    #[test]
    fn a_restart_between_a_deletion_and_its_compaction_still_frees_the_disk() {
        let (table, key) = (Table::Data, |space: u64, row: u64| [space, row].map(u64::to_be_bytes).concat());
        let keys = Vec::from_iter((0..100).map(|row| key(7, row)));
        let each_row = Vec::from_iter(keys.iter().map(|key| EngineWrite::Delete { table, key }));
        let end = key(8, 0);
        for deletion in [each_row, vec![EngineWrite::DeleteRange { table, start: &keys[0], end: Some(&end) }]]
        {
            let dir = tempfile::tempdir().unwrap();
            let folder = Arc::new(DataFolder::lock(dir.path(), "store").unwrap());
            let rocks = Rocks::open(&folder, true, &Budget::of(64 << 20)).unwrap();
            let value = &Vec::from_iter(rand::random_iter::<u8>().take(60_000));
            let rows = Vec::from_iter(keys.iter().cloned().chain((0..50).map(|row| key(8, row))));
            rocks.write(rows.iter().map(|key| EngineWrite::Put { table, key, value })).unwrap();
            // Every real batch has one. RocksDB compacts a file with nothing but a deleted range by itself.
            let record = EngineWrite::Record { group: 1, record: b"record" };
            rocks.write(deletion.into_iter().chain([record])).unwrap();
            drop(rocks);

            let mut engine = DiskEngine::open(&folder, false, 64 << 20).unwrap();
            let rocks = engine.rocks.clone();
            assert!(rocks.size(HashRange::ALL) > 8 << 20);
            engine.compact_unread();
            // That waits for its threads.
            drop(engine);
            assert!((2 << 20..4 << 20).contains(&rocks.size(HashRange::ALL)));
        }
    }

    #[test]
    fn rows_count_as_buffered_until_they_are_on_the_disk() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Arc::new(DataFolder::lock(dir.path(), "store").unwrap());
        let engine = &mut DiskEngine::open(&folder, true, 64 << 20).unwrap();
        put(engine, b"key", &[7; 500_000]);
        assert!(engine.buffered_bytes() >= 500_000);
        let (done, flushed) = std::sync::mpsc::channel();
        engine.flush(move |result| done.send(result).unwrap());
        flushed.recv().unwrap().unwrap();
        assert!(engine.buffered_bytes() < 500_000);
    }

    #[test]
    fn a_narrowed_snapshot_sees_the_same_rows_and_keeps_no_buffer() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Arc::new(DataFolder::lock(dir.path(), "store").unwrap());
        let engine = &mut DiskEngine::open(&folder, true, 64 << 20).unwrap();
        let (table, (done, flushed)) = (Table::Data, std::sync::mpsc::channel());
        [b"a1", b"a2", b"a3", b"a4"].iter().for_each(|key| put(engine, *key, b"on disk"));
        engine.flush(move |result| done.send(result).unwrap());
        flushed.recv().unwrap().unwrap();
        engine.write(&[EngineWrite::DeleteRange { table, start: b"a1", end: Some(b"a3") }]).unwrap();
        [b"a2", b"a5", b"a6"].iter().for_each(|key| put(engine, *key, b"older"));
        engine.flush(drop);
        engine.write(&[EngineWrite::Delete { table, key: b"a3" }]).unwrap();
        put(engine, b"a5", b"newer");
        put(engine, b"b", &[0; 2_000]);
        let snapshot = engine.snapshot();
        put(engine, b"a6", b"too late");

        let scan = Scan { table, start: b"a", end: Some(b"b"), reverse: false };
        assert!(snapshot.narrowed(&[Scan { end: None, ..scan }], 2_000).is_none());
        let (narrowed, mut rows) = (snapshot.narrowed(&[scan], 2_000).unwrap(), Vec::new());
        let layer = Arc::downgrade(&snapshot.top);
        drop(snapshot);
        engine.top = Layer::new(engine.buffers[0].clone(), Below::Rocks(Arc::new(engine.rocks.snapshot())));
        assert_eq!(layer.strong_count(), 0);
        let mut note = |key: &[u8], value: &[u8]| {
            rows.push(format!("{} {}", key.escape_ascii(), value.escape_ascii()));
            true
        };
        narrowed.scan(scan, &mut note).unwrap();
        assert_eq!(rows, ["a2 older", "a4 on disk", "a5 newer", "a6 older"]);
    }

    #[test]
    fn a_snapshot_lets_go_of_an_older_buffer_that_rocksdb_has_taken_and_still_sees_its_rows() {
        let dir = tempfile::tempdir().unwrap();
        let folder = Arc::new(DataFolder::lock(dir.path(), "store").unwrap());
        let engine = &mut DiskEngine::open(&folder, true, 64 << 20).unwrap();
        let (done, flushed) = std::sync::mpsc::channel();
        put(engine, b"key", b"then");
        let older = Arc::downgrade(&engine.buffers[0]);
        engine.flush(move |result| done.send(result).unwrap());
        let snapshot = engine.snapshot();
        flushed.recv().unwrap().unwrap();
        put(engine, b"key", b"now");
        assert_eq!(older.strong_count(), 1, "it is only a spare");

        engine.flush(drop);
        put(engine, b"key", b"later");
        assert_eq!(older.strong_count(), 0, "its memory has been used again");
        assert_eq!(snapshot.get(Table::Data, b"key"), Ok(Some("then".into())));
    }
}
