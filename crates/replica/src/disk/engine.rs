//! The engine: write-back buffers in front of RocksDB.
//!
//! The log is the source of truth, so applied writes may wait in memory. Another thread sorts a full buffer,
//! leaves out the rows that were rewritten or soon deleted, and gives the rest to RocksDB as one file.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use bytes::Bytes;
use crossbeam_channel::Receiver;
use tidewell_model::ShardId;
use tidewell_model::storage::{HashRange, Period, ReadError, Scan, Table, View};

use super::buffer::{Buffer, Moment, Pool, Times};
use super::full::free_bytes;
use super::importer::Importer;
use super::layers::{Below, DiskSnapshot, Layer};
use super::reclaim::{self, Reclaimer};
use super::rocks::{Compactor, Rocks, RocksSnapshot, Shrinkage};
use super::throttle::Throttle;
use super::tuning::{Budget, buffers_fitting};
use super::worker::{Worker, giving_way};
use super::write_back::{self, Job, Written};
use super::{DataFolder, OpenError};
use crate::waiting::{WAITING, Waiting};
use crate::{Engine, EngineWrite, Import, ImportState, Piece, WriteError};

/// Requests should not wait behind write-back and compaction, but each may need a quarter of a core that others want too.
const NICENESS: i32 = 5;
// Shares of the buffers' memory. While one buffer is written, the next should take no more than the first.
const SHARE_DURING_WRITE_BACK: f64 = 0.25;
const SHARE_WITHOUT_RESTS: f64 = 0.24;
const LEAST_SHARE: f64 = 0.42;
const SHARE_WHEN_BEHIND: f64 = 0.9;
const SHARE_WHEN_FULL: f64 = 0.95;
/// Write-back may then wait for long, so followers leave some memory to the leaders.
const SHARE_WHEN_FULL_IN_BACKLOG: f64 = 0.75;
/// How near its end the newest buffer is when it is ready to be flushed.
const FILL_FOR_FLUSH: f64 = 0.96;
/// A read may ask them all. Only flushes make a third.
const MOST_BUFFERS: usize = 3;
/// How far writes may be ahead of the [`Throttle`]. Followers pause first, since no event need wait for them.
const FOLLOWERS_GRACE: Duration = Duration::from_millis(50);
const LEADERS_GRACE: Duration = Duration::from_millis(100);

pub struct DiskEngine {
    top: Arc<Layer>,
    /// Those of all layers with their bytes, newest first, and at least one.
    buffers: Vec<(Arc<Buffer>, usize)>,
    waiting: Waiting,
    pool: Pool,
    budget: Budget,
    /// What all buffers may hold for the sake of the disk.
    fitting_bytes: usize,
    /// The share of the buffers' memory at which the newest ends.
    ends_at: f64,
    throttle: Throttle,
    now: Arc<Moment>,
    /// The newest buffer's earlier moments that snapshots may be of, oldest first.
    shown: VecDeque<Arc<Moment>>,
    importer: Importer,
    write_back: Worker<Job>,
    written: Receiver<Written>,
    /// Dropping a buffer takes milliseconds.
    sweeper: Worker<Arc<Buffer>>,
    compactor: Compactor,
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
        let rocks = Arc::new(giving_way(NICENESS, || Rocks::open(folder, fresh, &budget))?);
        let (write_back, written) = giving_way(NICENESS, || write_back::start(rocks.clone()))?;
        let compactor = giving_way(NICENESS, || Compactor::start(&rocks))?;
        let pool = Pool::within(budget.buffers_bytes);
        let buffer = Arc::new(Buffer::new(1, &pool));
        let (base, measured) = (Arc::new(rocks.snapshot()), rocks.clone());
        let waiting = waiting_in(&rocks).map_err(|error| OpenError::Corrupt(format!("state: {error}")))?;
        Ok(DiskEngine {
            // The first stands for those of earlier processes.
            bases: [(Weak::new(), Shrinkage::default()), (Arc::downgrade(&base), Shrinkage::unknown())]
                .into(),
            top: Layer::new(buffer.clone(), Below::Rocks(base)),
            buffers: vec![(buffer, 0)],
            waiting,
            pool,
            budget,
            fitting_bytes: buffers_fitting(free_bytes(&folder.state_path())),
            ends_at: next_end(0.0),
            throttle: Throttle::default(),
            now: Arc::default(),
            shown: VecDeque::new(),
            importer: giving_way(NICENESS, || Importer::start(&rocks))?,
            write_back,
            written,
            sweeper: Worker::start("state-sweep", drop)?,
            compactor,
            failure: None,
            rocks,
            _reclaimer: Reclaimer::start(folder.state_path(), reclaim::LINGER, move || {
                measured.measure_headroom();
                measured.free_disk()
            })?,
        })
    }

    /// Divides the buffers among this many lanes, for [`DiskSnapshot::index_rows_of`]. It must precede all writes.
    pub fn divide_among(&mut self, lanes: usize) {
        assert!(*self.now == 0, "the engine has been written to");
        self.buffers[0].0 = Arc::new(Buffer::new(lanes, &self.pool));
        self.top = Layer::new(self.newest().clone(), self.top.below());
    }

    /// Does not wait for the disk. Another thread calls `done` when all that was written before is there.
    pub fn flush(&mut self, done: impl FnOnce(Result<(), WriteError>) + Send + 'static) {
        self.start_buffer();
        self.write_back.give(Job::Flush(Box::new(done)));
    }

    /// A function with which any thread can free the memory that no write buffer is using.
    pub fn spares_dropper(&self) -> impl Fn() + Send + use<> {
        let pool = self.pool.clone();
        move || pool.drop_spares()
    }

    /// What has been written, and takes no disk yet.
    pub fn buffered_bytes(&self) -> u64 {
        self.unwritten().iter().map(|(buffer, _)| buffer.row_bytes() as u64).sum()
    }

    /// Whether it can write nothing until the disk reads again.
    pub fn awaits_reads(&self) -> bool {
        self.rocks.awaits_reads.load(std::sync::atomic::Ordering::Relaxed)
    }

    /// The most that compactions of what is on the disk may yet add to it.
    pub fn room_to_compact(&self) -> u64 {
        self.rocks.room_to_compact()
    }

    /// Compactions are kept small enough for this much free disk, beyond its reserve.
    pub fn note_free_disk(&self, bytes: u64) {
        self.rocks.note_free_disk(bytes);
    }

    /// Buffers are kept so small that their files fit in this much free disk.
    pub fn fit_buffers_to(&mut self, free_bytes: u64) {
        self.fitting_bytes = buffers_fitting(free_bytes);
    }

    /// Whether rows that have been flushed wait for their first compaction.
    pub fn has_new_files(&self) -> bool {
        self.rocks.has_new_files()
    }

    /// While it is, compactions free all that they can.
    pub fn set_short_of_room(&self, is_short: bool) {
        self.rocks.set_short_of_room(is_short);
    }

    fn newest(&self) -> &Arc<Buffer> {
        &self.buffers[0].0
    }

    fn unwritten(&self) -> &[(Arc<Buffer>, usize)] {
        &self.buffers[..self.buffers.len() - self.written.len()]
    }

    fn start_buffer(&mut self) {
        self.write_back.give(Job::Write(self.newest().clone()));
        // An import's rows pass through no buffer, so shortcuts in its range would miss them.
        let next = match self.importer.awaiting_buffer.is_empty() {
            true => self.newest().next(&self.pool),
            false => Buffer::new(self.newest().lanes(), &self.pool),
        };
        self.importer.awaiting_buffer.drain(..).for_each(|done| self.write_back.give(Job::Flush(done)));
        self.buffers.insert(0, (Arc::new(next), 0));
        self.top = Layer::new(self.newest().clone(), Below::Layer(self.top.clone()));
        (self.now, self.shown) = Default::default();
        self.pace_write_back();
    }

    fn share_of(&self, buffers: &[(Arc<Buffer>, usize)]) -> f64 {
        buffers.iter().map(|(_, bytes)| bytes).sum::<usize>() as f64 / self.buffers_bytes() as f64
    }

    fn buffers_bytes(&self) -> usize {
        self.budget.buffers_bytes.min(self.fitting_bytes)
    }

    fn newest_share(&self) -> f64 {
        self.share_of(&self.buffers[..1])
    }

    /// Whether more than this share of the buffers' memory is in use, of which write-back will free some.
    fn is_beyond(&self, share: f64) -> bool {
        let unwritten = self.unwritten();
        unwritten.len() > MOST_BUFFERS || (unwritten.len() > 1 && self.share_of(unwritten) > share)
    }

    fn pause(&self) -> Duration {
        self.rocks.backlog().map_or(Duration::ZERO, |backlog| self.throttle.pause(backlog))
    }

    /// A buffer should be in RocksDB before the next needs its memory.
    fn pace_write_back(&self) {
        let has_backlog = self.buffers.len() >= MOST_BUFFERS || self.is_beyond(SHARE_WHEN_BEHIND);
        let time_left = 1.0 - self.newest_share() / SHARE_WITHOUT_RESTS;
        self.rocks.leisure.set_time_left(if has_backlog { 0.0 } else { time_left });
    }

    /// Moves on by a batch of at most so many writes.
    fn advance(&mut self, writes: usize) -> Times {
        let now = Moment::try_from(*self.now as usize + writes).expect("a buffer ends long before");
        let before = std::mem::replace(&mut self.now, Arc::new(now));
        while self.shown.pop_front_if(|moment| Arc::get_mut(moment).is_some()).is_some() {}
        let oldest_read = **self.shown.front().unwrap_or(&before);
        self.shown.push_back(before);
        Times { now, oldest_read }
    }

    /// Lets go of the buffers that RocksDB has taken. A store that writes nothing hears of a failed write-back only here.
    pub fn retire_buffers(&mut self) -> Result<(), WriteError> {
        while self.failure.is_none()
            && let Ok(written) = self.written.try_recv()
        {
            match written {
                Ok((base, shrunk)) => {
                    let (oldest, _) = self.buffers.pop().expect("a written buffer is among the layers");
                    let base = Arc::new(base);
                    self.bases.push_back((Arc::downgrade(&base), shrunk));
                    self.top.keep_buffers(self.buffers.len(), base);
                    self.sweeper.give(oldest);
                    self.ends_at = next_end(self.newest_share());
                }
                Err(failure) => self.failure = Some(failure),
            }
        }
        self.compact_unread();
        self.failure.clone().map_or(Ok(()), Err)
    }

    /// Has the deleted rows compacted that no snapshot can read any more.
    fn compact_unread(&mut self) {
        while self.bases.pop_front_if(|(base, _)| base.strong_count() == 0).is_some() {
            self.compactor.wake();
            if let Some((_, shrunk)) = self.bases.front_mut().filter(|(_, shrunk)| !shrunk.is_empty()) {
                self.compactor.give(std::mem::take(shrunk));
            }
        }
    }
}

fn waiting_in(rocks: &Rocks) -> Result<Waiting, ReadError> {
    let record = rocks.records()?.into_iter().find(|&(id, _)| id == WAITING);
    record.map_or(Ok(Waiting::default()), |(_, record)| Waiting::decode(&record))
}

/// Leaves the next buffer the share that came in during the last write-back. The copies of a shard take the same
/// writes, so without chance they would all write and compact at the same moments.
fn next_end(taken_meanwhile: f64) -> f64 {
    let excess = (taken_meanwhile - SHARE_DURING_WRITE_BACK).max(0.0);
    (Budget::LARGEST_SHARE - excess).max(LEAST_SHARE) * rand::random_range(0.9..=1.0)
}

impl View for DiskEngine {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.waiting.get(&self.top.as_of(*self.now), table, key)
    }

    fn scan(&self, scan: Scan<'_>, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), ReadError> {
        self.waiting.scan(&self.top.wader(*self.now), scan, visit)
    }
}

impl Engine for DiskEngine {
    type Snapshot = DiskSnapshot;

    fn snapshot(&self) -> DiskSnapshot {
        DiskSnapshot { top: self.top.clone(), moment: self.now.clone(), waiting: self.waiting.clone() }
    }

    fn apply(&mut self, batch: &[Piece<'_>]) -> Result<(), WriteError> {
        self.retire_buffers()?;
        if (self.newest_share() > self.ends_at && self.has_room_to_flush()) || *self.now > Moment::MAX / 4 {
            self.start_buffer();
        }
        let times = self.advance(batch.iter().map(|piece| piece.most_writes()).sum());
        self.newest().write(batch, times);
        for piece in batch {
            if let Piece::One(EngineWrite::Record { group: WAITING, record }) = piece {
                self.waiting = Waiting::decode(record).expect("the core has encoded it");
            }
        }
        let bytes = self.newest().bytes();
        let added = bytes.saturating_sub(std::mem::replace(&mut self.buffers[0].1, bytes));
        let in_memory =
            (SHARE_WHEN_BEHIND - self.share_of(self.unwritten())).max(0.0) * self.buffers_bytes() as f64;
        self.throttle.charge(Instant::now(), added, self.rocks.backlog(), in_memory);
        self.pace_write_back();
        Ok(())
    }

    fn import(&mut self, number: u64, step: Import) {
        self.importer.take(number, step);
    }

    fn import_state(&self, number: u64) -> ImportState {
        self.importer.state(number)
    }

    fn is_behind(&self) -> bool {
        self.is_beyond(SHARE_WHEN_BEHIND) || self.rocks.is_crowded() || self.pause() > LEADERS_GRACE
    }

    fn is_ready_for_flush(&self) -> bool {
        self.buffers.len() < MOST_BUFFERS && self.newest_share() > FILL_FOR_FLUSH * self.ends_at
    }

    fn has_bad_file(&self) -> bool {
        self.rocks.bad_file().is_some()
    }

    fn readable_copies(&self) -> BTreeSet<ShardId> {
        self.rocks.readable_copies()
    }

    fn is_full(&self) -> bool {
        let share = if self.rocks.backlog().is_some() { SHARE_WHEN_FULL_IN_BACKLOG } else { SHARE_WHEN_FULL };
        self.is_beyond(share) || self.pause() > FOLLOWERS_GRACE
    }

    fn is_brimming(&self) -> bool {
        self.is_beyond(1.0)
    }

    fn fitting_bytes(&self) -> Option<usize> {
        Some(self.fitting_bytes)
    }

    fn progress(&self) -> u64 {
        self.rocks.leisure.stints()
    }

    fn has_room_to_flush(&self) -> bool {
        self.unwritten().len() < MOST_BUFFERS
    }

    fn records(&self) -> Result<Vec<(ShardId, Bytes)>, ReadError> {
        let mut records = BTreeMap::from_iter(self.rocks.records()?);
        for (buffer, _) in self.buffers.iter().rev() {
            records.extend(buffer.records.lock().clone());
        }
        records.remove(&WAITING);
        Ok(records.into_iter().collect())
    }

    fn waiting(&self) -> Waiting {
        self.waiting.clone()
    }

    fn periods(&self) -> BTreeSet<Period> {
        let mut periods = self.rocks.periods();
        self.buffers.iter().for_each(|(buffer, _)| periods.extend(buffer.periods()));
        periods
    }

    fn size(&self, range: HashRange) -> u64 {
        self.rocks.size(range) + self.importer.bytes_in(range)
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
            let began = Instant::now();
            while !(2 << 20..4 << 20).contains(&rocks.size(HashRange::ALL)) {
                assert!(began.elapsed() < Duration::from_secs(60), "the rows still take their disk");
                std::thread::sleep(Duration::from_millis(5));
            }
        }
    }

    struct FailsOnce(std::cell::Cell<bool>);

    impl View for FailsOnce {
        fn get(&self, _: Table, _: &[u8]) -> Result<Option<Bytes>, ReadError> {
            if self.0.take() { Err(ReadError("injected".into())) } else { Ok(Some("outdated".into())) }
        }

        fn scan(&self, _: Scan<'_>, _: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), ReadError> {
            unreachable!("unpacking scans nothing")
        }
    }

    #[test]
    fn deltas_wait_across_a_restart_and_go_with_their_copy() {
        use crate::command::Territory;

        let dir = tempfile::tempdir().unwrap();
        let folder = Arc::new(DataFolder::lock(dir.path(), "store").unwrap());
        let reopen = |mut engine: DiskEngine| {
            let (done, flushed) = std::sync::mpsc::channel();
            engine.flush(move |result| done.send(result).unwrap());
            flushed.recv().unwrap().unwrap();
            drop(engine);
            DiskEngine::open(&folder, false, 64 << 20).unwrap()
        };
        let mut engine = DiskEngine::open(&folder, true, 64 << 20).unwrap();
        let (table, [key, baseless]) = (Table::Data, [&b"11111111a\0doc"[..], b"22222222b\0doc"]);
        let edition = |number: u8| Bytes::from_iter((0..200).chain([number]));
        put(&mut engine, key, &edition(0));
        let mut queue = crate::writes::EngineQueue::default();
        for (key, number) in itertools::iproduct!([key, baseless], 1..3) {
            queue.rows(crate::delta_entry(key, &edition(number - 1), &edition(number)));
            if number == 2 {
                assert_eq!(queue.unpack(&FailsOnce(true.into())).len(), 2);
                queue.write_to(&mut engine, 0).unwrap();
            }
        }
        let mut engine = reopen(engine);
        assert_eq!(engine.records(), Ok(Vec::new()));
        let snapshot = engine.snapshot();
        queue.clear(Territory::of_shard(HashRange::ALL));
        queue.write_to(&mut engine, 0).unwrap();

        let all = Scan { table, start: &[], end: None, reverse: false };
        let (first, mut values) = (Scan { end: Some(b"2"), ..all }, Vec::new());
        let mut note = |_: &[u8], value: &[u8]| {
            values.push(value.to_vec());
            true
        };
        snapshot.scan(first, &mut note).unwrap();
        // A row whose base is gone does not pass for absent.
        assert!(snapshot.scan(Scan { reverse: true, ..all }, &mut note).is_err());
        assert!(snapshot.scan(all, &mut |_, _| true).is_err() && snapshot.get(table, baseless).is_err());
        assert_eq!(values, [edition(2)]);
        assert_eq!(snapshot.get(table, key), Ok(Some(edition(2))));
        assert!(snapshot.narrowed(&[first], usize::MAX).is_none());
        drop(snapshot);
        reopen(engine).scan(all, &mut |key, _| panic!("{key:?} is left")).unwrap();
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
        engine.top = Layer::new(engine.newest().clone(), Below::Rocks(Arc::new(engine.rocks.snapshot())));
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
        let older = Arc::downgrade(engine.newest());
        engine.flush(move |result| done.send(result).unwrap());
        let snapshot = engine.snapshot();
        flushed.recv().unwrap().unwrap();
        put(engine, b"key", b"now");
        // That waits for its thread.
        engine.sweeper = Worker::start("state-sweep", drop).unwrap();
        assert_eq!(older.strong_count(), 0);

        engine.flush(drop);
        put(engine, b"key", b"later");
        assert_eq!(snapshot.get(Table::Data, b"key"), Ok(Some("then".into())));
    }
}
