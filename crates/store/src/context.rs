//! What the node hands a shard, and what it gets back.

use tidewell_model::era::Era;
use tidewell_model::message::{CallId, ReadJob};
use tidewell_model::request::{Refusal, Response};
use tidewell_model::routing::Route;
use tidewell_model::settings::Settings;
use tidewell_model::storage::{ReadError, Txn};
use tidewell_model::trace::{Detail, Notes};
use tidewell_model::wire::LaneId;
use tidewell_model::{Message, Millis, Name, NodeId, Now, ShardId, limits};

use crate::admission::Ration;
use crate::rules::MAX_WRITTEN_BYTES;
use crate::{Admission, Executors, HttpOrder, Keyring};

#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// The node that leads the shard.
    pub node: NodeId,
    /// It serves only the spaces that hash to this lane.
    pub lane: LaneId,
    /// How long idempotency keys and outcomes are kept, at least.
    pub retention: Millis,
    /// The bound on the rows that this one shard keeps in memory.
    pub cache_bytes: usize,
    /// A wave of several runs that writes more than this is refused, and comes again in parts.
    pub wave_bytes: usize,
    /// The most that the `onChange` events of one commit may weigh.
    pub trigger_bytes: usize,
    /// A post is refused if so many events would run before its own.
    pub backlog_events: u64,
    /// A space that stores more than this takes nothing new.
    pub space_bytes: u64,
    /// After this, a call with effects that has no answer gives up its rows' memory.
    pub delivery_deadline: Millis,
    /// How many of its sends to itself a space takes at once, in a short period.
    pub own_sends: usize,
    /// How many spaces a new leader passes at once, those of other lanes included.
    pub headers_per_tick: usize,
    pub keyring: Keyring,
    pub trace_detail: Detail,
    /// A test moves the wall clock, and this is the shard's only leader.
    pub has_fake_time: bool,
}

impl Config {
    pub fn new(node: NodeId, retention: Millis, cache_bytes: usize, keyring: Keyring) -> Self {
        Self {
            node,
            lane: LaneId::ONLY,
            retention,
            cache_bytes,
            wave_bytes: MAX_WRITTEN_BYTES,
            trigger_bytes: limits::TRIGGER_BYTES,
            backlog_events: limits::PENDING_EVENTS_FOR_POSTS,
            space_bytes: u64::MAX,
            delivery_deadline: 5_000,
            own_sends: 256,
            headers_per_tick: 512,
            keyring,
            trace_detail: Detail::None,
            has_fake_time: false,
        }
    }
}

pub struct Context<'a> {
    pub now: Now,
    pub txn: &'a mut dyn Txn,
    pub executors: &'a Executors,
    pub admission: &'a mut Admission,
    pub route: &'a Route,
    pub layers: Layers,
    pub out: &'a mut Output,
}

impl Context<'_> {
    /// What the disks of the shard's copies can take now.
    pub(crate) fn ration(&self) -> Ration {
        self.admission.rations.of(&self.route.replicas, self.now.mono)
    }
}

/// Writes commit in numbered layers. By default, each has committed by the next request.
#[derive(Clone, Copy, Debug, Default)]
pub struct Layers {
    /// The one that is being written.
    pub open: u64,
    pub committed: u64,
}

/// Drain it once for each batch of messages: a space's feeds are merged while they lie here.
#[derive(Debug, Default)]
pub struct Output {
    /// To be carried out in order, once all that has been written so far is committed and applied,
    /// and leadership is confirmed.
    pub held: Vec<Action>,
    /// May be carried out at once: refusals, and what lets a holder run ahead of the commit. A read among them is a
    /// load, and must see all that has been written so far.
    pub immediate: Vec<Action>,
    /// This copy's disk failed these reads. The requests that met them changed nothing.
    pub read_errors: Vec<ReadError>,
    /// A cancel may rest on the time of what has been written, and the clocks of two copies do not prove that.
    pub needs_referees: bool,
    /// For traces. They are to wait like `held`, but are no reason to commit sooner.
    pub notes: Notes,
}

#[derive(Debug, PartialEq, Eq)]
pub enum Action {
    Send(NodeId, Message),
    /// To be passed to [`crate::serve`], with a snapshot taken no earlier than its release.
    Read(ReadJob),
    Http(Box<HttpOrder>),
    /// The operator is to be told that a space has lost commits, and what shows it.
    ReportRollback(Name, String),
    /// The shard's group is to begin this era, unless it has got so far. Its route will show that.
    ReachEra(ShardId, Era),
    /// The output's `notes`, which the node is to keep.
    Keep(Notes),
    /// To the control group, which takes them only if it still has their revision.
    Propose(Box<Settings>),
}

impl Action {
    /// What to send in place of a held action when leadership is lost.
    pub fn abandon(self) -> Option<(NodeId, Message)> {
        match self {
            Self::Send(to, Message::Reply { id, .. }) | Self::Read(ReadJob { asker: to, id, .. }) => {
                Some((to, Message::Reply { id, result: Err(Refusal::Unsure) }))
            }
            Self::Send(..)
            | Self::Http(_)
            | Self::ReportRollback(..)
            | Self::ReachEra(..)
            | Self::Keep(_)
            | Self::Propose(_) => None,
        }
    }
}

/// Where the answer to a call goes.
#[derive(Clone, Copy, Debug)]
pub(crate) struct Asker {
    pub node: NodeId,
    pub id: CallId,
}

impl Asker {
    pub fn reply(self, result: Result<Response, Refusal>) -> Action {
        Action::Send(self.node, Message::Reply { id: self.id, result })
    }
}
