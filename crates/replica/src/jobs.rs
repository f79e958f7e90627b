//! Reads for other copies that take milliseconds or wait for the disk. The driver runs them on another thread.

use std::fmt;

use crate::context::Fetch;
use crate::group_log::{Run, StoredEntries};
use crate::sources::{RowsJob, RowsRead};

pub struct SnapshotJob(pub(crate) Job);

pub(crate) enum Job {
    Rows(RowsJob),
    Entries(Fetch, StoredEntries),
}

pub struct ChunkRead(pub(crate) Read);

pub(crate) enum Read {
    Rows(RowsRead),
    /// `None` if the disk did not give them.
    Entries(Fetch, StoredEntries, Option<Run>),
}

impl SnapshotJob {
    pub fn run(self) -> Option<ChunkRead> {
        let read = match self.0 {
            Job::Rows(job) => Read::Rows(job.run()?),
            Job::Entries(fetch, stored) => {
                let run = stored.read().ok();
                Read::Entries(fetch, stored, run)
            }
        };
        Some(ChunkRead(read))
    }
}

impl fmt::Debug for SnapshotJob {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match &self.0 {
            Job::Rows(job) => job.fmt(f),
            Job::Entries(fetch, _) => fetch.fmt(f),
        }
    }
}
