//! What a store's Raft thread does for backups: it lends readers a log, and has all copies keep theirs.

use std::fmt;

use bytes::Bytes;
use tidewell_model::backup::PinnedRead;
use tidewell_model::following::{BackupNotice, LogClaim, ShardLog};
use tidewell_model::message::ReadJob;
use tidewell_model::request::Request;
use tidewell_model::storage::{ReadError, Scan, Table, View};
use tidewell_replica::AppliedLog;

/// A snapshot, and the entries of one shard that have led to it.
pub struct WithLog<Snapshot> {
    pub snapshot: Snapshot,
    pub log: AppliedLog,
}

impl<Snapshot> fmt::Debug for WithLog<Snapshot> {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "a snapshot at entry {}", self.log.applied())
    }
}

impl<Snapshot: View> View for WithLog<Snapshot> {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.snapshot.get(table, key)
    }

    fn scan(&self, scan: Scan<'_>, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), ReadError> {
        self.snapshot.scan(scan, visit)
    }

    fn log(&self) -> Option<&dyn ShardLog> {
        Some(&self.log)
    }
}

pub(super) fn concerns_log(job: &ReadJob) -> bool {
    use PinnedRead::{Entries, KeepMarked, Saved};
    matches!(&job.request, Request::Pinned(read) if matches!(**read, KeepMarked(..) | Entries(_) | Saved(..)))
}

/// What the shard's copies are to hear of a job.
pub(super) fn notice_of(job: &ReadJob, log: &AppliedLog) -> Option<BackupNotice> {
    let Request::Pinned(read) = &job.request else { return None };
    match **read {
        PinnedRead::KeepMarked(_, range, follower) => {
            let claim = LogClaim { follower, after: None, latest_cut: log.applied() };
            Some(BackupNotice { shard: range.first, claim: Some(claim), saved: None })
        }
        PinnedRead::Saved(_, notice) => Some(notice),
        _ => None,
    }
}
