//! The engine, in RocksDB.

use std::sync::Arc;

use bytes::Bytes;
use tidewell_model::ShardId;
use tidewell_model::storage::{HashRange, ReadError, Scan, Table, View};

use super::rocks::Rocks;
pub use super::rocks::RocksSnapshot as DiskSnapshot;
use super::worker::Worker;
use super::{DataFolder, OpenError};
use crate::{Engine, EngineWrite, WriteError};

type Done = Box<dyn FnOnce(Result<(), WriteError>) + Send>;

pub struct DiskEngine {
    flusher: Worker<Done>,
    rocks: Arc<Rocks>,
}

impl DiskEngine {
    pub(super) fn open(
        folder: &Arc<DataFolder>,
        fresh: bool,
        memory_bytes: usize,
    ) -> Result<Self, OpenError> {
        let rocks = Arc::new(Rocks::open(folder, fresh, memory_bytes)?);
        let flushed = rocks.clone();
        Ok(DiskEngine {
            flusher: Worker::start("state-flush", move |done: Done| done(flushed.flush()))?,
            rocks,
        })
    }

    /// Returns at once. Another thread calls `done` when all that was written before is on the disk.
    pub fn flush(&mut self, done: impl FnOnce(Result<(), WriteError>) + Send + 'static) {
        self.flusher.give(Box::new(done));
    }
}

impl View for DiskEngine {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.rocks.get(table, key)
    }

    fn scan(&self, scan: Scan<'_>, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), ReadError> {
        self.rocks.scan(scan, visit)
    }
}

impl Engine for DiskEngine {
    type Snapshot = DiskSnapshot;

    fn snapshot(&self) -> DiskSnapshot {
        self.rocks.snapshot()
    }

    fn write(&mut self, batch: &[EngineWrite<'_>]) -> Result<(), WriteError> {
        self.rocks.write(batch)
    }

    fn records(&self) -> Result<Vec<(ShardId, Bytes)>, ReadError> {
        self.rocks.records()
    }

    fn size(&self, range: HashRange) -> u64 {
        self.rocks.size(range)
    }
}
