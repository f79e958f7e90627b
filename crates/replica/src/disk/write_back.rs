//! The thread that moves full buffers into RocksDB.
//!
//! Each buffer becomes one synced file, which RocksDB takes whole. They go in order, and none follows one
//! that failed. So RocksDB always holds a prefix of the engine's batches, each one whole.

use std::io;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use crossbeam_channel::{Receiver, Sender};
use tidewell_model::storage::Table;

use super::blame::{outlasting, until_it_reads};
use super::buffer::Buffer;
use super::full::outlasting_a_full_disk;
use super::rocks::{Rocks, RocksSnapshot, Shrinkage, is_failed_read};
use super::worker::Worker;
use crate::{EngineWrite, WriteError};

pub type Flushed = Box<dyn FnOnce(Result<(), WriteError>) + Send>;
/// RocksDB just after a buffer went in, and what that deleted.
pub type Written = Result<(RocksSnapshot, Shrinkage), WriteError>;

pub enum Job {
    Write(Arc<Buffer>),
    Flush(Flushed),
}

struct WriteBack {
    rocks: Arc<Rocks>,
    written: Sender<Written>,
    failure: Option<WriteError>,
}

/// Each [`Job::Write`] is answered on the returned channel.
pub fn start(rocks: Arc<Rocks>) -> io::Result<(Worker<Job>, Receiver<Written>)> {
    let (written, answers) = crossbeam_channel::unbounded();
    let mut state = WriteBack { rocks, written, failure: None };
    Ok((Worker::start("state-write", move |job| state.run(job))?, answers))
}

impl WriteBack {
    fn run(&mut self, job: Job) {
        match (job, self.failure.clone()) {
            (Job::Write(buffer), failure) => {
                let write =
                    || outlasting(|| self.write_once_it_reads(&buffer), |_| self.rocks.is_obstructed());
                let result = failure.map_or_else(|| outlasting_a_full_disk(write), Err);
                self.failure = result.as_ref().err().cloned();
                self.written.send(result).ok();
            }
            (Job::Flush(done), failure) => done(failure.map_or(Ok(()), Err)),
        }
    }

    fn write_once_it_reads(&self, buffer: &Buffer) -> Written {
        let is_unread = |error: &WriteError| is_failed_read(&error.0);
        let attempt = || {
            let written = self.write(buffer);
            self.rocks.awaits_reads.store(written.as_ref().is_err_and(is_unread), Relaxed);
            written
        };
        until_it_reads(attempt, is_unread)
    }

    fn write(&self, buffer: &Buffer) -> Written {
        let mut queues = self.rocks.probe(Table::Queues);
        // Most queue rows come and go within one buffer, and need no tombstone.
        // The probe goes with the last row, since it keeps the files that compactions replace.
        let is_needed = move |write: &EngineWrite<'_>| match *write {
            EngineWrite::Delete { table: Table::Queues, key } => queues(key),
            // A tombstone would keep a new copy's files out of the last level.
            EngineWrite::DeleteRange { table, start, end } => self.rocks.may_have_rows(table, start, end),
            _ => true,
        };
        self.rocks.admit(buffer.periods().into_iter());
        let mut shrinkage = Shrinkage::default();
        buffer.with_net_writes(|writes| {
            self.rocks.write(writes.filter(is_needed).inspect(|write| shrinkage.count(write)))
        })?;
        Ok((self.rocks.snapshot(), shrinkage.written(&self.rocks)))
    }
}
