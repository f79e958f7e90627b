//! Cutting a stopped store's folder down to some of its shards.

use std::sync::mpsc;

use tidewell_model::ShardId;
use tidewell_model::storage::ReadError;

use super::Disk;
use crate::command::Territory;
use crate::layout::{Contents, Record, decode_stored};
use crate::writes::EngineQueue;
use crate::{Engine, Log, LogBatch, LogWrite, WriteError};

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
    pub fn keep_only(mut self, shards: &[ShardId]) -> Result<(), SalvageError> {
        let (mut queue, mut whole) = (EngineQueue::default(), Vec::new());
        for (group, record) in self.engine.records()? {
            let record: Record = decode_stored(group, &record)?;
            if shards.contains(&group) {
                whole.extend(record.has_state().then_some(group));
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
        queue.write_to(&mut self.engine, 0)?;
        let (done, flushed) = mpsc::channel();
        self.engine.flush(move |result| drop(done.send(result)));
        flushed.recv().expect("a flush always reports")?;
        let others = self.log.groups()?.into_iter().filter(|stored| !shards.contains(&stored.group));
        let writes = others.map(|stored| (stored.group, LogWrite::Clear)).collect();
        Ok(self.log.write(&[LogBatch { token: 0, writes }])?)
    }
}
