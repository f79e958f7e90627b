//! What the rest of a node tells the store's thread, and learns from it.

use std::sync::Arc;

use parking_lot::Mutex;
use tidewell_control::Activity;
use tidewell_model::cluster::MapChange;
use tidewell_model::storage::ReadError;
use tidewell_model::wire::Sealed;
use tidewell_model::{Millis, NodeId, SpaceHash};
use tidewell_replica::{ChunkRead, WriteError};
use tidewell_store::{HttpResult, HttpTicket};

use super::rounds;
use crate::cores::store_work::StoreReadings;
use crate::mailbox::Mailbox;

/// The core publishes readings several times a second, unless it is stuck.
const STUCK_AFTER: Millis = 5_000;

pub(super) enum Input {
    Message(NodeId, Sealed),
    Map(Arc<MapChange>),
    Absent(NodeId),
    LogSynced(u64),
    EngineFlushed,
    ChunkRead(ChunkRead),
    WriteFailed(WriteError),
    ReadError(SpaceHash, ReadError),
    HttpDone(Box<(HttpTicket, HttpResult)>),
    HandOver,
}

#[derive(Default)]
pub(crate) struct StoreInbox {
    /// The disk had copies of groups at the start.
    pub held_copies: bool,
    pub(super) mailbox: Mailbox<Input>,
    /// With the time at which they were taken; `None` until the core has had a map.
    pub(super) readings: Mutex<Option<(Millis, StoreReadings)>>,
}

impl StoreInbox {
    pub fn deliver(&self, from: NodeId, messages: Vec<Sealed>, bytes: usize) {
        let sorted = |message| (rounds::urgency_of(&message), Input::Message(from, message));
        self.mailbox.offer_sorted(messages.into_iter().map(sorted), bytes);
    }

    pub fn on_map(&self, change: &Arc<MapChange>) {
        self.mailbox.put(Input::Map(change.clone()));
    }

    pub fn on_absent(&self, node: NodeId) {
        self.mailbox.offer([Input::Absent(node)], 0);
    }

    /// Passes the leadership of every group to another copy.
    pub fn begin_stopping(&self) {
        self.mailbox.put(Input::HandOver);
    }

    pub fn readings(&self) -> StoreReadings {
        self.readings.lock().as_ref().map(|(_, readings)| readings.clone()).unwrap_or_default()
    }

    pub fn activity(&self) -> Activity {
        self.readings.lock().as_ref().map(|(_, readings)| readings.activity.clone()).unwrap_or_default()
    }

    pub fn readiness(&self, now: Millis) -> Result<(), String> {
        match &*self.readings.lock() {
            None => Err("the store is starting".into()),
            Some((at, _)) if now > at + STUCK_AFTER => Err("the store's thread is stuck".into()),
            Some((_, readings)) => readings.readiness(),
        }
    }
}
