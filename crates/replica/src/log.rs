//! The durable log that all groups of a process share.
//!
//! The core only reads it. Writes leave the core as numbered batches, which the driver writes in
//! order and syncs. After a crash, a prefix of the batches must be there, each one whole.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use tidewell_model::ShardId;
use tidewell_model::storage::ReadError;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Entry {
    pub index: u64,
    pub term: u64,
    pub data: Bytes,
}

/// What the log holds for one group.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct StoredGroup {
    pub group: ShardId,
    /// As last given to [`LogWrite::State`].
    pub state: Bytes,
    pub last_index: Option<u64>,
}

pub trait Log: Send + Sync {
    /// Every group that has a state.
    fn groups(&self) -> Result<Vec<StoredGroup>, ReadError>;

    /// The entries `start..end`, or a prefix of about `max_bytes` that holds at least one. The core
    /// asks only for synced entries. A missing one is an error.
    fn entries(
        &self,
        group: ShardId,
        start: u64,
        end: u64,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, ReadError>;
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum LogWrite {
    /// Consecutive entries, at least one. They replace all of the group's from the first's index on,
    /// and leave no gap unless the group has no entries.
    Append(Vec<Entry>),
    /// A few bytes that the core keeps beside the entries.
    State(Bytes),
    /// Drops the entries below this index, which is at most one past the last.
    CutBefore(u64),
    /// Drops the group's entries and state. Later writes, in the same batch too, start afresh.
    Clear,
}

const SYNC_BYTES: usize = 8 << 20;

/// Writes that take effect in order and atomically.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct LogBatch {
    /// Rises by one with each batch. Reporting a token as synced covers the lower ones too.
    pub token: u64,
    pub writes: Vec<(ShardId, LogWrite)>,
}

impl LogBatch {
    /// How many of those that wait share the next sync. A store hears of its disk only when one ends, and would take
    /// a whole backlog's for a stuck disk.
    pub fn next_sync(waiting: &[Self]) -> usize {
        let before = waiting.iter().scan(0, |sum, batch| Some(std::mem::replace(sum, *sum + batch.bytes())));
        before.take_while(|&bytes| bytes < SYNC_BYTES).count()
    }

    /// Of its entries.
    pub fn bytes(&self) -> usize {
        let entries = self.writes.iter().filter_map(|(_, write)| match write {
            LogWrite::Append(entries) => Some(entries),
            _ => None,
        });
        entries.flatten().map(|entry| entry.data.len()).sum()
    }
}

/// The disk refused a write. Its contents are now unknown, so the process must stop.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot write to the disk: {0}")]
pub struct WriteError(pub String);

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_backlog_is_synced_in_parts_and_small_batches_together() {
        let next_sync = |megabytes: &[usize]| {
            let batch = |size: &usize| {
                let entry = Entry { index: 1, term: 1, data: vec![0; size << 20].into() };
                LogBatch { token: 1, writes: vec![(1, LogWrite::Append(vec![entry]))] }
            };
            LogBatch::next_sync(&Vec::from_iter(megabytes.iter().map(batch)))
        };
        assert_eq!([&[0; 500][..], &[3; 10], &[20, 1], &[1, 20, 1]].map(next_sync), [500, 3, 1, 2]);
    }
}
