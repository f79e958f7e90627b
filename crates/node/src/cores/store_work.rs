//! What a store process's core asks of its driver, and tells about itself.

use std::collections::BTreeMap;
use std::time::Duration;

use tidewell_control::{Activity, OrderCounts};
use tidewell_model::message::ReadJob;
use tidewell_model::trace::Notes;
use tidewell_model::{Message, Millis, NodeId};
use tidewell_replica::{LogBatch, SnapshotJob};
use tidewell_store::{Counters, HttpOrder, Stats};

use super::backups::WithLog;
use super::delegation::News;
use super::succession::Warmup;

#[derive(Debug)]
pub struct Work<Snapshot> {
    pub messages: Vec<(NodeId, Message)>,
    /// To be written in order and synced, then reported.
    pub log: Vec<LogBatch>,
    /// The engine is to be flushed, and that reported.
    pub flush_engine: bool,
    /// The readings should be published at once.
    pub has_alarm: bool,
    /// To be answered by [`tidewell_store::serve`], each from the snapshot beside it.
    pub reads: Vec<(Snapshot, Vec<ReadJob>)>,
    /// To be answered by [`tidewell_store::Pins`].
    pub log_reads: Vec<(WithLog<Snapshot>, ReadJob)>,
    /// Each must be run, and its result reported.
    pub snapshot_jobs: Vec<SnapshotJob>,
    /// Each to be run on the snapshot beside it.
    pub warmups: Vec<(Snapshot, Warmup)>,
    /// For programs' HTTP requests, in order.
    pub requests: Vec<HttpOrder>,
    /// For traces. All that they tell of has just committed.
    pub notes: Vec<Notes>,
    /// Each for the lane beside it.
    pub news: Vec<(usize, News<Snapshot>)>,
}

impl<Snapshot> Default for Work<Snapshot> {
    fn default() -> Self {
        Self {
            messages: Vec::new(),
            log: Vec::new(),
            flush_engine: false,
            has_alarm: false,
            reads: Vec::new(),
            log_reads: Vec::new(),
            snapshot_jobs: Vec::new(),
            warmups: Vec::new(),
            requests: Vec::new(),
            notes: Vec::new(),
            news: Vec::new(),
        }
    }
}

#[derive(Clone, Debug, Default)]
pub struct StoreReadings {
    pub activity: Activity,
    /// Of the shards that this node leads now.
    pub shards: Vec<Stats>,
    /// Of all that it has led since it started.
    pub counters: Counters,
    /// Since its start, it has saved a current map and recovered every copy which that gives it.
    pub has_rejoined: bool,
    /// At some moment since, all its copies had caught up and voted, and none that is needed has lost its vote.
    pub has_caught_up: bool,
    /// The recovering copies that are being moved here, and those of them that know no leader.
    pub arriving: u64,
    pub arriving_leaderless: u64,
    /// How long work waits in its queues.
    pub delay: Millis,
    /// Those that it has given as the controller.
    pub orders: OrderCounts,
    /// It wants no further shard to lead.
    pub is_wary: bool,
    pub is_disk_stuck: bool,
    pub sync_wait: Millis,
    /// How long a commit has lately spent on its way to a follower and back.
    pub round_trip: Duration,
    pub copy_lags: BTreeMap<NodeId, Millis>,
    pub recovering: u64,
    pub leaderless: u64,
    pub damaged: u64,
    pub stored_bytes: u64,
    /// Of the shards that it leads.
    pub change_log_bytes: u64,
    /// Of the latest backup that it has heard of.
    pub backup_age: Option<Millis>,
}

impl StoreReadings {
    pub fn readiness(&self) -> Result<(), String> {
        let troubles = [
            (self.damaged, "cannot be read"),
            (self.recovering - self.arriving, "are recovering"),
            (self.leaderless - self.arriving_leaderless, "know no leader"),
        ];
        match troubles.into_iter().find(|(count, _)| *count > 0) {
            _ if self.is_disk_stuck => Err("this store's disk has finished no sync for seconds".into()),
            Some((count, trouble)) => Err(format!("{count} of this node's copies {trouble}")),
            None if self.has_caught_up => Ok(()),
            None if self.has_rejoined => {
                Err("some of this node's copies have yet to catch up and vote".into())
            }
            None => Err("this store has yet to check its copies against the cluster's current map".into()),
        }
    }
}
