//! The thread that moves full buffers into RocksDB.
//!
//! Each buffer becomes one RocksDB batch, in order, and none follows one that failed. So RocksDB always
//! holds a prefix of the engine's batches, each one whole.

use std::io;
use std::sync::Arc;

use crossbeam_channel::{Receiver, Sender};
use tidewell_model::storage::Table;

use super::layers::SharedBuffer;
use super::rocks::{Rocks, RocksSnapshot};
use super::worker::Worker;
use crate::{EngineWrite, WriteError};

pub type Flushed = Box<dyn FnOnce(Result<(), WriteError>) + Send>;
/// RocksDB just after a buffer went in.
pub type Written = Result<RocksSnapshot, WriteError>;

pub enum Job {
    Write(Arc<SharedBuffer>),
    Flush(Flushed),
}

struct WriteBack {
    rocks: Arc<Rocks>,
    /// A thread of its own, so that buffers keep moving during a flush.
    flusher: Worker<Flushed>,
    written: Sender<Written>,
    failure: Option<WriteError>,
    /// Freeing a buffer takes milliseconds. Holding it the longest keeps that work on this thread.
    last_buffer: Option<Arc<SharedBuffer>>,
}

/// Each [`Job::Write`] is answered on the returned channel.
pub fn start(rocks: Arc<Rocks>) -> io::Result<(Worker<Job>, Receiver<Written>)> {
    let (written, answers) = crossbeam_channel::unbounded();
    let flushed = rocks.clone();
    let flusher = Worker::start("state-flush", move |done: Flushed| done(flushed.flush()))?;
    let mut state = WriteBack { rocks, flusher, written, failure: None, last_buffer: None };
    Ok((Worker::start("state-write", move |job| state.run(job))?, answers))
}

impl WriteBack {
    fn run(&mut self, job: Job) {
        match (job, self.failure.clone()) {
            (Job::Write(buffer), failure) => {
                self.last_buffer = Some(buffer.clone());
                let result = failure.map_or_else(|| self.write(&buffer), Err);
                self.failure = result.as_ref().err().cloned();
                self.written.send(result).ok();
            }
            (Job::Flush(done), None) => self.flusher.give(done),
            (Job::Flush(done), Some(failure)) => done(Err(failure)),
        }
    }

    fn write(&self, buffer: &SharedBuffer) -> Written {
        let buffer = buffer.contents.read();
        let mut queues = self.rocks.probe(Table::Queues);
        // Most queue rows come and go within one buffer, and need no tombstone.
        let is_needed = |write: &EngineWrite<'_>| match *write {
            EngineWrite::Delete { table: Table::Queues, key } => queues(key),
            _ => true,
        };
        self.rocks.write(buffer.net_writes().filter(is_needed))?;
        Ok(self.rocks.snapshot())
    }
}
