//! Requests about one space, and their answers.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::backlog::{Backlog, Pending, PendingKind, Waits};
use crate::backup::{Part, Pin, PinnedRead, RestoreStep, RowPage};
use crate::bounds::BoundsChange;
use crate::bulk::{Batch, Cleared, Clearing};
use crate::event::{EventId, EventStatus, ListedFailure, LogLine};
use crate::feed::Holder;
use crate::hook;
use crate::load::{LoadBatch, LoadReply, Page, Versioned};
use crate::outbox::{Acknowledgement, Delivery};
use crate::program::{Code, Program};
use crate::release::{ReleaseAnswer, ReleaseRequest};
use crate::roster::{Figures, Surveyed};
use crate::routing::Route;
use crate::subscription::Pushed;
use crate::usage;
use crate::watch::{Position, Target};
use crate::wave::{GraphNode, IdRange, Wave};
use crate::{
    ApiError, Cause, CodeHash, DocId, Epoch, Json, Millis, Name, NodeId, Seq, Tenant, Text, UnixMs, User,
};

/// A request to the leader of a space's shard. Each says which [`Response`] it gets.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Request {
    /// `Event`: once accepted, or with `wait`, once finished or after that long.
    Post {
        program: Name,
        stream: Name,
        payload: Json,
        user: User,
        key: Option<Text>,
        wait: Millis,
        cause: Cause,
    },
    /// `Hooked` once accepted, or `Challenge`.
    Hook(Box<hook::Delivery>),
    /// `Event`. With `only_for`, another's event is not found.
    Event { id: EventId, only_for: Option<Text>, wait: Millis },
    /// `Committed`.
    Commit(Commit),
    /// `Triggers`: those of these documents whose change may fire an `onChange`.
    Triggers(Vec<DocId>),
    /// `Docs`, or `AskExecutor` if it involves derived values that may be out of date.
    Read(Selection),
    /// `Deployed`.
    Deploy {
        program: Name,
        code: Option<CodeRef>,
        config: Option<Json>,
        accept_from: Option<Vec<Text>>,
        annotation: Option<Text>,
        bounds: BoundsChange,
    },
    /// `Deployed`.
    Upgrade { from: CodeHash, to: Arc<Code> },
    /// `Committed`.
    RemoveProgram(Name),
    /// `Program`.
    Program(Name),
    /// `Programs`.
    Programs { after: Option<Name>, limit: u32 },
    /// `Graph`.
    Graph { after: Option<DocId>, limit: u32 },
    /// `Failures`, oldest first.
    Failures { after: Seq, limit: u32 },
    /// `Event`.
    RetryFailure(EventId),
    /// `Event`. The same, also for a failure of which it is unknown whether its sender had a reply.
    ForceRetry(EventId),
    /// `Committed`.
    DismissFailure(EventId),
    /// `Logs`, oldest first.
    Logs { after: u64, limit: u32 },
    /// `Status`.
    Status,
    /// `Backlog`.
    Backlog,
    /// `Figures`.
    Figures,
    /// `Usage`.
    Usage(Box<usage::Question>),
    /// `Pending`, soonest first.
    Pending { kind: PendingKind, after: Option<(UnixMs, u64)>, limit: u32 },
    /// `Committed`. By when it is due, and its number.
    CancelTimer(UnixMs, u64),
    /// `Committed`.
    CancelRequest(EventId),
    /// `Deleted`. Begins to delete the space, unless a deletion has begun since the seq `seen`, or under this key.
    /// With `tenant`, it erases no other.
    Delete { tenant: Option<Tenant>, seen: Seq, key: Option<Text> },
    /// `Tenancy`, if the call is for the space's present tenant or for any.
    CheckIssued,
    /// `Committed`. `None` deletes.
    SetSecret { name: Name, value: Option<Secret> },
    /// A write of programs, a secret or a failure, with that write's response.
    Guarded(Box<Request>, Guard),
    /// `Done`.
    InjectFault(InjectedFault),
    /// As each read says.
    Pinned(Box<PinnedRead>),
    /// `Restored`. A step in restoring the space from the backup with this id.
    Restore(u64, RestoreStep),

    /// `Watching`. From then on, the asker is pushed the writes to these targets. A node's stamps rise.
    /// `seen` is a seq that the asker knows to have committed.
    Watch { targets: Vec<Target>, stamp: u64, seen: Seq },
    /// `Done`. Undoes the `Watch` requests with lower stamps.
    Unwatch { targets: Vec<Target>, stamp: u64 },
    /// `Channel`, or `Done` if the leader of the space's shard has none to the asker.
    RenewChannel,

    /// `Done`, once the wave has a fate, which the feed carries; `Turn`, if it took one; or `Superseded`.
    Wave(Arc<Wave>),
    /// `Loaded` or `Superseded`.
    Load(LoadBatch),
    /// `Turn` or `Superseded`. Direct writes then queue until a wave that has seen the turn's seq
    /// commits, or the lease ends.
    TakeTurn { epoch: Epoch },
    /// `Done` or `Superseded`. Keeps the turn at this seq from lapsing for a while, if it is still taken.
    ProlongTurn { epoch: Epoch, seq: Seq },
    /// `Released`, `Superseded`, or `Done` if the space has work and keeps its holder.
    Release { epoch: Epoch, seen: Seq },
    /// `Done`. A holder may send it also after its lease has ended.
    ReportUsage(Arc<usage::Report>),
    /// `Delivered`. From a leader to the first target, whose shard and lane are likely to have the others too.
    Deliver(Arc<Vec<Delivery>>),
    /// `Waits`, for the targets that take nothing from the space's outbox.
    OutboxWaits,
    /// `Done`, once all that has been fed has committed, or `Superseded`.
    CheckLease { epoch: Epoch, committed: Seq },
    /// `Done` or `Superseded`. The holder has just tried in vain to load some of the space's own records.
    Unreadable { epoch: Epoch, records: Text, held_up: HeldUp },

    /// `AskExecutor`, for a subscription to queries.
    FindHolder,

    /// `Committed`. A dismissal, also of a row that cannot be read. From version 5.
    ForceDismissal(EventId),
    /// `Done`. Begins to delete the space, whoever its tenant is, if its header cannot be decoded. From version 5.
    DeleteIfMalformed,
    /// `IndexErrors`. From version 6.
    IndexErrors,
    /// `Done` or `Superseded`. Puts the error of a query into the space's log. From version 6.
    LogQueryError { epoch: Epoch, program: Name, query: Name, text: String },
    /// `Changes`. Only in a read's job, whose store adds the shard's range and era as it takes the snapshot.
    Changes(Box<crate::change_feed::Ask>, Option<(crate::storage::HashRange, crate::era::Era)>),

    /// `Releases`. From version 6.
    Releases(Box<ReleaseRequest>),
    /// `Committed`, or `Done` for a rehearsal. Each `Deploy`, of another program, under its condition and all in one commit.
    /// From version 6.
    DeployAll { deploys: Vec<(Request, Option<Expect>)>, is_rehearsal: bool },
    /// `Accepted`. From version 6.
    PostAll(Arc<Batch>),
    /// `Cleared`. Only with a guard, and from version 6.
    ClearFailures(Box<Clearing>),
    /// `Event`, or `Done` if no post under the user's key has been accepted. It leaves the key unused. From version 6.
    FindPost { user: Text, key: Text },
    /// A post or a batch that its node has been refusing for so long, perhaps without asking the leader. From version 7.
    Repeat(Millis, Box<Request>),
}

impl Request {
    /// Whether carrying it out twice equals carrying it out once, so that it may be resent.
    pub fn is_repeatable(&self) -> bool {
        match self {
            Self::Post { key, .. } => key.is_some(),
            Self::PostAll(batch) => batch.is_repeatable(),
            Self::Commit(commit) => commit.key.is_some(),
            Self::Guarded(_, guard) => guard.key.is_some(),
            Self::Repeat(_, post) => post.is_repeatable(),
            Self::Deploy { .. }
            | Self::DeployAll { is_rehearsal: false, .. }
            | Self::Upgrade { .. }
            | Self::RemoveProgram(_)
            | Self::SetSecret { .. }
            | Self::CancelTimer(..)
            | Self::CancelRequest(_)
            | Self::RetryFailure(_)
            | Self::ForceRetry(_)
            | Self::ForceDismissal(_)
            | Self::DismissFailure(_) => false,
            _ => true,
        }
    }

    /// Itself, or the write that it guards.
    pub fn unguarded(&self) -> &Self {
        if let Self::Guarded(write, _) = self { write } else { self }
    }

    /// The lease that it is made under, and a seq that the holder knows to have committed.
    pub fn lease(&self) -> Option<(Epoch, Seq)> {
        match self {
            Self::Wave(wave) => Some((wave.epoch, 0)),
            Self::CheckLease { epoch, committed } => Some((*epoch, *committed)),
            Self::Load(LoadBatch { epoch, .. })
            | Self::Release { epoch, .. }
            | Self::TakeTurn { epoch }
            | Self::ProlongTurn { epoch, .. }
            | Self::LogQueryError { epoch, .. }
            | Self::Unreadable { epoch, .. } => Some((*epoch, 0)),
            _ => None,
        }
    }

    /// How long the store may hold it on purpose.
    pub fn wait(&self) -> Millis {
        match self {
            Self::Post { wait, .. } | Self::Event { wait, .. } => *wait,
            Self::Repeat(_, post) => post.wait(),
            _ => 0,
        }
    }
}

/// The pending events that cannot run without some records.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum HeldUp {
    After(Seq),
    /// In rising order.
    These(Vec<Seq>),
    /// No event of the space can run, so they fail.
    All,
}

impl HeldUp {
    pub fn contains(&self, event: Seq) -> bool {
        match self {
            Self::All => true,
            Self::After(seq) => event > *seq,
            Self::These(seqs) => seqs.binary_search(&event).is_ok(),
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Commit {
    pub expect: Vec<(DocId, Expect)>,
    /// Each id once. `None` deletes.
    pub writes: Vec<(DocId, Option<Json>)>,
    pub user: Text,
    pub key: Option<Text>,
    pub skips_triggers: bool,
}

/// What a client's headers ask of a write.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Guard {
    pub user: Text,
    pub key: Option<Text>,
    /// Of the program or secret.
    pub expect: Option<Expect>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Expect {
    /// 0 expects absence.
    Version(Seq),
    Present,
    /// Only in a commit, beside any of its ids: none of its changes can fire a trigger. From version 7.
    NoTrigger,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Selection {
    /// Answered in this order, absent ones included.
    Ids(Vec<DocId>),
    List {
        range: IdRange,
        limit: u32,
    },
    /// The state of a watch, in no order. It stops with `more` once it is certain to be too large.
    Targets(Vec<Target>),
    /// Only an executor answers it, with one value whose id is `program/name`.
    Query(Box<QueryCall>),
}

/// A call of one of a program's queries.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct QueryCall {
    pub program: Name,
    pub name: Name,
    pub args: Json,
    pub user: User,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum CodeRef {
    New(Arc<Code>),
    Stored(CodeHash),
    /// With the config and annotation that went with it.
    Previous,
}

/// Text that no log may show.
#[derive(Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Secret(pub String);

impl Secret {
    pub fn check_size(&self) -> Result<(), ApiError> {
        if self.0.len() <= crate::limits::SECRET_BYTES {
            return Ok(());
        }
        let message = format!("a secret has at most {} bytes", crate::limits::SECRET_BYTES);
        Err(ApiError::new(crate::ErrorCode::LimitExceeded, message))
    }
}

impl std::fmt::Debug for Secret {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("[secret]")
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum InjectedFault {
    Load {
        prefix: Text,
        mode: LoadFault,
    },
    Evict,
    /// From version 6.
    Age(Box<Past>),
}

/// What a space is to seem to have been through.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Past {
    /// Its shard is then at least this old.
    pub age: Millis,
    /// Each leaves a key and an outcome.
    pub events: u16,
    /// It has exchanged an effect with each space that is named by the prefix and a number below this.
    pub partners: u16,
    pub prefix: Text,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LoadFault {
    Delay(Millis),
    /// An outage of this length.
    Flaky(Millis),
    Fail,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Response {
    Done,
    Event(EventStatus),
    Hooked(hook::Scheme, Box<EventStatus>),
    Challenge(Text),
    Committed(Seq),
    Triggers(Vec<DocId>),
    Docs(Docs),
    /// Send the holder a [`crate::Message::Query`] or an order with these.
    AskExecutor(Holder),
    Deployed {
        code: CodeHash,
        seq: Seq,
    },
    Program {
        program: Box<Program>,
        /// Empty if only the library has it.
        source: String,
        version: Seq,
        annotation: Text,
        /// The code and config that [`CodeRef::Previous`] would give it.
        previous: Option<Box<(CodeHash, Json)>>,
    },
    Programs(Page<(Name, Program)>),
    Graph(Page<(DocId, GraphNode)>),
    /// Each with the cursor that `after` takes.
    Failures(Page<ListedFailure>),
    Logs(Page<LogEntry>),
    Status(SpaceStatus),
    Backlog(Backlog),
    Waits(Waits),
    Spaces(Surveyed),
    Figures(Figures),
    Usage(Page<(usage::Line, usage::Counts)>),
    Pending(Page<Pending>),
    Deleted {
        next: Tenant,
        is_complete: bool,
    },
    Tenancy {
        tenant: Tenant,
        /// The seq of the space's last deletion, or 0.
        since: Seq,
    },
    Watching(Position, Tenant),
    Channel(Position),
    Ordered {
        pushed: Pushed,
        /// The holder has not reached the seq of the order before.
        is_behind: bool,
    },
    Loaded(LoadReply),
    /// The epoch's lease has ended.
    Superseded,
    Turn(Seq),
    Released,
    Delivered {
        /// One for each delivery.
        acknowledgements: Vec<Acknowledgement>,
        /// Who answers, and how many lanes it has.
        lanes: (NodeId, usize),
    },
    /// The hash after which the asker is to go on.
    FaultsCleared(crate::SpaceHash),
    Part(Part),
    Pinned(Pin),
    PinnedDocs(Docs, Pin),
    Rows(Box<RowPage>),
    Upload(bytes::Bytes),
    /// The last document or name that it has dealt with, if the step was too much at once.
    Restored(Option<Text>),
    /// With the shard's copies.
    Marked(Box<(Pin, crate::following::Bookmark, Vec<NodeId>)>),
    /// Empty if the copy lacks the first.
    Entries(Vec<bytes::Bytes>),
    /// The hash after which the asker is to go on.
    Settled(crate::SpaceHash),
    /// `Spaces`, with the failures of each. From version 6.
    RankedSpaces(Surveyed, Vec<u64>),
    IndexErrors(Vec<(BrokenIndex, Json)>),
    Changes(Box<crate::change_feed::Stride>),
    Releases(Box<ReleaseAnswer>),
    /// What each event's id is made of.
    Accepted(Vec<(Seq, crate::Leadership)>),
    Cleared(Cleared),
}

/// Why a request got no [`Response`].
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Refusal {
    Error(ApiError),
    /// Nothing was done: this node does not lead the shard, or does not hold the lease.
    Elsewhere(Option<Route>),
    /// It may or may not take effect, as when the leader stepped down.
    Unsure,
    /// An error that is stored under the request's key. From version 6.
    Kept(ApiError),
    /// Nothing was done: the shard has later settings than those that allowed the call's token. These are their
    /// identity providers. From version 7.
    NewerIssuers(std::sync::Arc<crate::settings::Settings>),
}

impl From<ApiError> for Refusal {
    fn from(error: ApiError) -> Self {
        Self::Error(error)
    }
}

/// Documents as they all were at one seq.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Docs {
    pub seq: Seq,
    pub docs: Vec<(DocId, Option<Versioned>)>,
    /// A list stopped at its limit or size.
    pub more: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogEntry {
    /// Rises by one with each line of the space.
    pub number: u64,
    pub at: UnixMs,
    pub program: Name,
    /// The event's id, the derived value's, or `query NAME`.
    pub origin: Text,
    pub line: LogLine,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpaceStatus {
    pub seq: Seq,
    pub tenant: Tenant,
    pub executor: Option<NodeId>,
    pub epoch: Epoch,
    pub leader: NodeId,
    pub replicas: Vec<NodeId>,
    pub pending_events: u64,
    pub pending_effects: u64,
    pub oldest_pending_ms: Millis,
    /// It has work that no executor takes, that has not moved for half a minute, or that needs what is `unreadable`.
    pub stuck: bool,
    /// Records of its own that no copy can read, such as "the space's programs".
    pub unreadable: Option<Text>,
    /// It has lately got more events than it can handle.
    pub overloaded: bool,
    /// When it was last found to have lost commits.
    pub rollback_noticed_at: Option<UnixMs>,
    pub is_being_deleted: bool,
    pub is_being_restored: bool,
    /// How many of its derived values hold an error.
    pub derived_errors: u64,
    pub broken_indexes: Vec<BrokenIndex>,
}

/// An index, and the first document that it has failed on.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BrokenIndex {
    pub program: Text,
    pub index: Text,
    pub document: Text,
}
