//! What the rest of a node tells the store's Raft thread, and learns from it.

use std::sync::{Arc, mpsc};
use std::time::Duration;

use parking_lot::Mutex;
use tidewell_control::Activity;
use tidewell_gateway::Latencies;
use tidewell_model::cluster::MapChange;
use tidewell_model::{Millis, NodeId, ShardId};
use tidewell_replica::disk::{CompactionGauge, DataFolder, ScrubCounts};
use tidewell_replica::{ChunkRead, GroupStatus, Intent, WriteError};
use tidewell_store::HttpNews;

use super::readers::Readers;
use crate::cores::delegation::Report;
use crate::cores::store_work::StoreReadings;
use crate::mailbox::{Mailbox, Urgency};
use crate::switchboard::Mail;

/// The core publishes readings several times a second, unless it is stuck.
const STUCK_AFTER: Millis = 5_000;

pub(super) enum Input {
    Mail(NodeId, Mail),
    Report(Report),
    Map(Arc<MapChange>),
    Absent(NodeId),
    Clogged(NodeId),
    LogSynced(u64, Duration),
    EngineFlushed,
    ChunkRead(ChunkRead),
    WriteFailed(WriteError),
    Http(Box<HttpNews>),
    HandOver,
    Warmed(ShardId),
    ListCopies(mpsc::Sender<Vec<GroupStatus>>),
    Damaged(ShardId),
    Readable(ShardId),
    Intent(Intent),
    FlushEngine,
}

#[derive(Default)]
pub(crate) struct StoreInbox {
    /// The disk had copies of groups at the start.
    pub held_copies: bool,
    /// As it was at the start.
    pub(super) start_number: u64,
    pub scrub: Arc<ScrubCounts>,
    pub folder: Option<Arc<DataFolder>>,
    pub(super) mailbox: Mailbox<Input>,
    pub readers: Readers,
    pub syncs: Latencies,
    pub compaction: Option<CompactionGauge>,
    /// For how long its leaders have taken no new work, because the engine was behind.
    pub time_stalled: Mutex<Duration>,
    /// See [`crate::crowding::Shares::stolen`].
    pub stolen: Mutex<f32>,
    pub(super) time_in_syncs: Mutex<Duration>,
    /// With the time at which they were taken; `None` until the core has had a map.
    pub(super) readings: Mutex<Option<(Millis, StoreReadings)>>,
}

impl StoreInbox {
    pub fn deliver(&self, from: NodeId, mail: Vec<Mail>, bytes: usize) -> bool {
        let urgency = Urgency::now_if(!mail.iter().all(Mail::is_sign_of_life));
        self.mailbox.offer(mail.into_iter().map(|mail| Input::Mail(from, mail)), bytes, urgency)
    }

    pub fn report(&self, reports: Vec<Report>) {
        let urgency = |report: &Report| match report {
            Report::Readings(..) => Urgency::Later,
            Report::Proposal(_) => Urgency::UnlessResting,
            _ => Urgency::Now,
        };
        if let Some(urgency) = reports.iter().map(urgency).max() {
            self.mailbox.put_all(reports.into_iter().map(Input::Report), urgency);
        }
    }

    pub fn on_map(&self, change: &Arc<MapChange>) {
        self.mailbox.put(Input::Map(change.clone()));
    }

    pub fn on_absent(&self, node: NodeId) {
        self.mailbox.offer([Input::Absent(node)], 0, Urgency::Now);
    }

    pub fn on_clogged(&self, node: NodeId) {
        self.mailbox.offer([Input::Clogged(node)], 0, Urgency::Later);
    }

    /// Passes the leadership of every group to another copy.
    pub fn begin_stopping(&self) {
        self.mailbox.put(Input::HandOver);
    }

    /// The CPU time that the log's syncs have taken, beyond what their bytes cost.
    pub fn time_in_syncs(&self) -> Duration {
        *self.time_in_syncs.lock()
    }

    pub fn round_trip(&self) -> Duration {
        self.readings.lock().as_ref().map_or(Duration::ZERO, |(_, readings)| readings.round_trip)
    }

    pub fn readings(&self) -> StoreReadings {
        self.readings.lock().as_ref().map(|(_, readings)| readings.clone()).unwrap_or_default()
    }

    pub fn activity(&self) -> Activity {
        let activity = self.readings.lock().as_ref().map(|(_, readings)| readings.activity.clone());
        activity.unwrap_or(Activity { start_number: self.start_number, ..Activity::default() })
    }

    pub fn readiness(&self, now: Millis) -> Result<(), String> {
        match &*self.readings.lock() {
            None => Err("the store is starting".into()),
            Some((at, _)) if now > at + STUCK_AFTER => Err("the store's thread is stuck".into()),
            Some((_, readings)) => readings.readiness(),
        }
    }
}
