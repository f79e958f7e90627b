//! [Imports](Import) on a real disk. One thread writes the rows into files as they come, and another hands those to RocksDB.

use std::collections::{BTreeMap, BTreeSet};
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicU64, AtomicUsize};
use std::sync::{Arc, OnceLock, Weak};
use std::time::Duration;

use bytes::Bytes;
use crossbeam_channel::{Receiver, RecvTimeoutError};
use parking_lot::Mutex;
use tidewell_model::storage::{HashRange, Period};

use super::leisure::Leisure;
use super::rocks::{Rocks, RunWriter};
use super::worker::Worker;
use super::write_back::Flushed;
use crate::command::Rows;
use crate::{Import, ImportState};

/// For each import.
const MOST_WAITING_BYTES: usize = 4 << 20;
const LOOK_EVERY: Duration = Duration::from_millis(50);

/// The threads' share of an import. They only hold it weakly between steps, so they skip those of one that is forgotten.
struct Work {
    number: u64,
    range: HashRange,
    writer: Mutex<Option<RunWriter>>,
    waiting_bytes: AtomicUsize,
    written_bytes: AtomicU64,
    /// Gives RocksDB's sequence once the range's former rows are gone.
    cleared: Mutex<Receiver<u64>>,
    has_succeeded: OnceLock<bool>,
}

struct UnderWay {
    work: Arc<Work>,
    periods: BTreeSet<Period>,
    has_ended: bool,
}

enum Step {
    Rows(Bytes),
    /// Gives a sequence once the list of periods has those of the rows.
    End(Receiver<u64>),
}

pub struct Importer {
    imports: BTreeMap<u64, UnderWay>,
    /// To be called once the newest buffer is in RocksDB.
    pub awaiting_buffer: Vec<Flushed>,
    writer: Worker<(Weak<Work>, Step)>,
    /// Deleting gigabytes takes a while.
    sweeper: Worker<UnderWay>,
    rocks: Arc<Rocks>,
}

impl Importer {
    pub fn start(rocks: &Arc<Rocks>) -> io::Result<Self> {
        let (for_writer, for_ingester, leisure) = (rocks.clone(), rocks.clone(), Leisure::default());
        let ingester = Worker::start("state-ingest", move |(work, listed): (Weak<Work>, _)| {
            let result = ingest(&for_ingester, &work, &listed);
            work.upgrade().into_iter().for_each(|work| work.end(result.clone()));
        })?;
        let writer = Worker::start("state-import", move |(weak, step): (Weak<Work>, _)| {
            let Some(work) = weak.upgrade().filter(|it| it.has_succeeded.get().is_none()) else { return };
            match step {
                Step::Rows(chunk) => {
                    work.write(&for_writer, &chunk, &leisure).unwrap_or_else(|it| work.end(Err(it)))
                }
                Step::End(listed) => ingester.give((weak, listed)),
            }
        })?;
        let (sweeper, rocks) = (Worker::start("state-sweep", drop)?, rocks.clone());
        Ok(Self { imports: BTreeMap::new(), awaiting_buffer: Vec::new(), writer, sweeper, rocks })
    }

    pub fn take(&mut self, number: u64, step: Import) {
        match step {
            Import::Begin(range) => {
                let (writer, waiting_bytes, written_bytes, has_succeeded) = Default::default();
                let cleared = self.sequence_after_buffer().into();
                let work =
                    Work { number, range, writer, waiting_bytes, written_bytes, cleared, has_succeeded };
                self.rocks.expect_import(number, range, &BTreeSet::new());
                self.imports.insert(
                    number,
                    UnderWay { work: work.into(), periods: BTreeSet::new(), has_ended: false },
                );
            }
            Import::Rows(chunk) => {
                let Some(UnderWay { work, periods, .. }) = self.imports.get_mut(&number) else { return };
                for period in Rows::of(&chunk).unwrap_or_default().filter_map(|row| row.table.period()) {
                    if periods.last() != Some(&period) && periods.insert(period) {
                        self.rocks.expect_import(number, work.range, periods);
                    }
                }
                work.waiting_bytes.fetch_add(chunk.len(), Relaxed);
                self.writer.give((Arc::downgrade(work), Step::Rows(chunk)));
            }
            Import::Cleared => {
                let cleared = self.sequence_after_buffer();
                let Some(import) = self.imports.get(&number) else { return };
                *import.work.cleared.lock() = cleared;
            }
            Import::End => {
                let listed = self.sequence_after_buffer();
                let Some(import) = self.imports.get_mut(&number) else { return };
                import.has_ended = true;
                self.writer.give((Arc::downgrade(&import.work), Step::End(listed)));
            }
            Import::Forget => {
                self.rocks.forget_import(number);
                self.imports.remove(&number).into_iter().for_each(|import| self.sweeper.give(import));
            }
        }
    }

    pub fn state(&self, number: u64) -> ImportState {
        let Some(UnderWay { work, has_ended, .. }) = self.imports.get(&number) else {
            return ImportState::Failed;
        };
        match work.has_succeeded.get() {
            Some(true) => ImportState::Done,
            Some(false) => ImportState::Failed,
            None if *has_ended || work.waiting_bytes.load(Relaxed) > MOST_WAITING_BYTES => ImportState::Busy,
            None => ImportState::TakesRows,
        }
    }

    /// Of the files that RocksDB has yet to take.
    pub fn bytes_in(&self, range: HashRange) -> u64 {
        let imports = self.imports.values().map(|it| &it.work).filter(|it| it.range.overlaps(range));
        imports.filter(|it| it.has_succeeded.get().is_none()).map(|it| it.written_bytes.load(Relaxed)).sum()
    }

    fn sequence_after_buffer(&mut self) -> Receiver<u64> {
        let ((tell, told), rocks) = (crossbeam_channel::bounded(1), self.rocks.clone());
        self.awaiting_buffer
            .push(Box::new(move |written| drop(written.map(|()| tell.send(rocks.sequence())))));
        told
    }
}

impl Drop for Importer {
    fn drop(&mut self) {
        self.imports.keys().for_each(|&number| self.rocks.forget_import(number));
    }
}

impl Work {
    fn write(&self, rocks: &Rocks, chunk: &[u8], leisure: &Leisure) -> Result<(), String> {
        let mut writer = self.writer.lock();
        let writer = match &mut *writer {
            Some(writer) => writer,
            none => none.insert(RunWriter::new(rocks)?),
        };
        // The rows have come at a pace that spares events as far as the copy can afford.
        leisure.set_behind(self.waiting_bytes.load(Relaxed) > MOST_WAITING_BYTES);
        writer.write(Rows::of(chunk).unwrap_or_default(), &mut leisure.start_job())?;
        self.written_bytes.store(writer.bytes(), Relaxed);
        self.waiting_bytes.fetch_sub(chunk.len(), Relaxed);
        Ok(())
    }

    fn end(&self, result: Result<(), String>) {
        if let Err(error) = &result {
            tracing::warn!(error, "cannot take a snapshot in as files, so it will be fetched again");
        }
        self.has_succeeded.get_or_init(|| result.is_ok());
    }
}

fn ingest(rocks: &Rocks, work: &Weak<Work>, listed: &Receiver<u64>) -> Result<(), String> {
    while let Err(error) = listed.recv_timeout(LOOK_EVERY) {
        if error == RecvTimeoutError::Disconnected || work.strong_count() == 0 {
            return Err("the write before it has failed".into());
        }
    }
    let Some((number, range, cleared, Some(writer))) =
        work.upgrade().map(|it| (it.number, it.range, it.cleared.lock().recv(), it.writer.lock().take()))
    else {
        return Ok(());
    };
    let (runs, _folder) = writer.finish()?;
    rocks.ingest(number, range, &runs, cleared.map_err(|error| error.to_string())?)
}
