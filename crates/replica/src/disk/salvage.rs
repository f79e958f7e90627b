//! Cutting a stopped store's folder down to some of its shards.

use std::sync::mpsc;

use tidewell_model::storage::ReadError;
use tidewell_model::{NodeId, ShardId};

use super::{Disk, DiskEngine};
use crate::command::Territory;
use crate::layout::{Contents, Record, decode_stored};
use crate::tickets::{TICKETS, note_of_salvage};
use crate::writes::EngineQueue;
use crate::{Config, Engine, Log, LogBatch, LogWrite, Replicas, WriteError};

#[derive(Debug, thiserror::Error)]
pub enum SalvageError {
    #[error("this store has no whole copy of shard {0}")]
    NoCopy(ShardId),
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    Write(#[from] WriteError),
}

impl Disk {
    /// Deletes the rows and the logs of all other groups, and what the store knew of other stores' starts. It can be run again.
    /// Returns those of the shards in which a read has failed, now or earlier.
    pub fn keep_only(self, node: NodeId, shards: &[ShardId]) -> Result<Vec<ShardId>, SalvageError> {
        let mut replicas = Replicas::open(Config::new(node, 1, 0), self.log.clone(), self.engine, 0)?;
        replay(&mut replicas)?;
        let engine = replicas.engine_mut();
        let (mut queue, mut whole, mut damaged) = (EngineQueue::default(), Vec::new(), Vec::new());
        for (group, record) in engine.records()? {
            let record: Record = decode_stored(group, &record)?;
            if shards.contains(&group) {
                whole.extend(record.has_state().then_some(group));
                damaged.extend((record.contents == Contents::Damaged).then_some(group));
                continue;
            }
            if record.contents != Contents::Absent {
                queue.clear(Territory::of(group, record.layout.range));
            }
            queue.record(group, &Record::BLANK);
        }
        if let Some(&missing) = shards.iter().find(|shard| !whole.contains(shard)) {
            return Err(SalvageError::NoCopy(missing));
        }
        queue.write_to(engine, 0)?;
        flush(engine)?;
        let others = self.log.groups()?.into_iter().map(|stored| stored.group);
        let others = others.filter(|group| !shards.contains(group) && *group != TICKETS);
        let writes = others.map(|group| (group, LogWrite::Clear)).chain([note_of_salvage(shards)]).collect();
        self.log.write(&[LogBatch { token: 0, writes }])?;
        Ok(damaged)
    }
}

/// The state trails the log, so a shard that has lately split off has no record yet, and its rows are under its parent's.
/// The log stays as it is, as after a crash before a start's first sync.
fn replay(replicas: &mut Replicas<DiskEngine, ()>) -> Result<(), WriteError> {
    loop {
        let before = replicas.engine_writes();
        replicas.flush()?;
        while replicas.needs_flush() {
            replicas.flush()?;
        }
        if replicas.engine_writes() == before {
            return Ok(());
        }
        // A full engine takes no more entries.
        flush(replicas.engine_mut())?;
    }
}

pub(super) fn flush(engine: &mut DiskEngine) -> Result<(), WriteError> {
    let (done, flushed) = mpsc::channel();
    engine.flush(move |result| drop(done.send(result)));
    flushed.recv().expect("a flush always reports")?;
    engine.retire_buffers()
}
