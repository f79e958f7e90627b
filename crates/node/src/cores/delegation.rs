//! What a store's Raft thread and its lanes tell each other. Both directions keep their order, and lose nothing.

use std::sync::Arc;
use std::time::Duration;

use tidewell_model::message::{CallId, Room};
use tidewell_model::routing::Route;
use tidewell_model::storage::{HashRange, ReadError};
use tidewell_model::succession::WorkingSet;
use tidewell_model::{Leadership, Millis, Name, NodeId, ShardId, SpaceHash};
use tidewell_replica::{Claim, Part};
use tidewell_store::{Action, AgeClock, Counters, HttpNews, Stats};

/// One spell for which this node serves a shard without a break. An election, a handover and a split each end one.
/// The halves of a split may keep its leadership: see `lineage`.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Session {
    pub group: ShardId,
    pub leadership: Leadership,
}

/// From the Raft thread to one lane. Nothing else comes between its parts.
#[derive(Debug)]
pub struct News<S> {
    /// It holds every layer that `items` call applied, and nothing of a later leader unless they end the session.
    pub applied: Arc<S>,
    pub items: Vec<Item>,
}

impl<S> News<S> {
    /// Otherwise it can wait until the lane wakes for another reason.
    pub fn is_urgent(&self) -> bool {
        self.items.iter().any(|item| match item {
            Item::Applied { is_awaited, .. } => *is_awaited,
            Item::Elected(_) | Item::Route(_) | Item::Usual(_) | Item::SpaceBytes(_) | Item::Tick { .. } => {
                false
            }
            Item::Begin(..)
            | Item::End(_)
            | Item::Succeeded(_)
            | Item::Survey(_)
            | Item::WindDown(_)
            | Item::MoveIsDue(_)
            | Item::Split(..)
            | Item::Congested(..)
            | Item::Outruns(..)
            | Item::NearlyFull(_)
            | Item::Room(..)
            | Item::Http(_) => true,
        })
    }
}

#[derive(Debug)]
pub enum Item {
    /// A session is about to begin.
    Elected(HashRange),
    Begin(Session, Route, AgeClock),
    /// The lane is to hand in its last proposal.
    End(Session),
    /// Another node leads what such a session served.
    Succeeded(HashRange),
    /// The lane is to name what the shard's busy spaces use.
    Survey(Session),
    /// The lane is to start no attempt at a request for a while, and to say when those under way have ended.
    WindDown(Session),
    /// No lane is waited for any longer.
    MoveIsDue(Session),
    /// What is usual for the spaces of a shard that may come here.
    Usual(Arc<[(Name, u32)]>),
    /// The session is about to end, and a new shard to begin at this hash.
    Split(Session, SpaceHash),
    Route(Route),
    /// Whether the shard should take no new work, for the sake of its disks or a new copy.
    Congested(Session, bool),
    /// Whether large writes to the shard would leave a copy behind.
    Outruns(Session, bool),
    /// That store's disk is nearly full.
    NearlyFull(NodeId),
    /// What that store's disk can take.
    Room(NodeId, Room),
    /// What one space may store from now on.
    SpaceBytes(u64),
    Applied {
        session: Session,
        layer: u64,
        is_awaited: bool,
    },
    /// A tick has gone.
    Tick {
        next_at: Duration,
        period: Duration,
        /// The longest that one of its proposals had waited.
        delay: Millis,
    },
    Http(Box<HttpNews>),
}

/// From a lane to the Raft thread.
#[derive(Debug)]
pub enum Report {
    Proposal(Proposal),
    /// A call for a shard that the lane does not serve.
    Stray(NodeId, CallId, SpaceHash),
    ReadError(SpaceHash, ReadError),
    Readings(usize, LaneReadings),
    WorkingSets(Session, Vec<WorkingSet>),
    WoundDown(Session),
    /// For the shard's other copies.
    Usual(Session, Vec<(Name, u32)>),
}

/// What one lane has written in one shard since its last proposal, and what must wait until that has committed.
#[derive(Debug)]
pub struct Proposal {
    /// No part may be divided between log entries.
    pub rows: Vec<Part>,
    /// Those of the change log, as the lane knows them.
    pub terms: tidewell_model::change_feed::Terms,
    pub claim: Option<Claim>,
    pub held: Vec<Action>,
    pub layer: Layer,
    pub is_last: bool,
    pub sealed_at: Millis,
}

#[derive(Clone, Copy, Debug)]
pub struct Layer {
    pub session: Session,
    pub lane: usize,
    pub number: u64,
    /// The lane takes no new work until it hears that this is applied.
    pub is_awaited: bool,
}

/// What waits at the output gate.
#[derive(Debug)]
pub struct Held {
    pub actions: Vec<Action>,
    /// With the time of the tick that took it.
    pub layer: Option<(Layer, Duration)>,
}

impl From<Action> for Held {
    fn from(action: Action) -> Self {
        Self { actions: vec![action], layer: None }
    }
}

#[derive(Clone, Debug, Default)]
pub struct LaneReadings {
    /// Of its part of each shard that it serves.
    pub shards: Vec<(ShardId, Stats)>,
    /// Of all that it has served.
    pub counters: Counters,
}
