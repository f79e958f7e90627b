//! Every family of rows, and the row types that the model does not already define.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidewell_model::bounds::Bounds;
use tidewell_model::event::{Event, EventId, Failure, ListedFailure, Outcome, Source};
use tidewell_model::feed::Change;
use tidewell_model::hops::Hops;
use tidewell_model::load::Versioned;
use tidewell_model::outbox::{HttpRequest, Letter, Mark, OutboxRow, RowPlace};
use tidewell_model::program::{Code, Manifest, Program};
use tidewell_model::request::{LoadFault, LogEntry, Secret};
use tidewell_model::schedule::Schedule;
use tidewell_model::storage::Period;
use tidewell_model::storage::Table::{Data, History, Queues};
use tidewell_model::time::{Doubt, Moment};
use tidewell_model::wave::GraphNode;
use tidewell_model::{
    Cause, CodeHash, DocId, EventError, Json, Leadership, Millis, Name, Seq, ShortCause, Text, UnixMs,
};

use super::{Aging, Family};
use crate::keyring::KeyId;
use crate::part;

pub const DOCS: Family<DocId, Versioned, part::Values> = Family::new(Data, b'd', "document");
pub const DERIVED: Family<DocId, Versioned, part::Values> = Family::new(Data, b'v', "derived value");
pub const INDEXES: Family<DocId, Versioned, part::Values> = Family::new(Data, b'i', "row of an index");
pub const GRAPH: Family<DocId, GraphRow, part::Followed> = Family::new(Data, b'g', "graph node");
/// A value's gaps that its trigger has yet to handle, oldest first, since it was last told of a change.
pub const GAPS: Family<GapKey, Vec<EventId>, part::Followed> = Family::new(Data, b'o', "list of gaps");
/// The seq of each document's last write, while the header says [`Notes::Taken`](super::Notes).
pub const NOTES: Family<DocId, Seq, part::Followed> = Family::new(Data, b'a', "note of a write");
/// The same for programs. From version 5.
pub const NOTED_DEPLOYS: Family<Name, Seq, part::Followed> = Family::new(Data, b'Y', "note of a deploy");
/// The deploy of each value that its own program follows, until that value is first stored. From version 5.
pub const BIRTHS: Family<DocId, Seq, part::Followed> = Family::new(Data, b'B', "note of a new value");
/// By program and prefix: the seq before the deploy of a trigger whose values may have been behind. From version 7.
pub const NEW_TRIGGERS: Family<(Name, Text), Seq, part::Followed> =
    Family::new(Data, b'N', "note of a new trigger");
/// Only format 3 wrote these. They are swept with the notes.
pub const RETIRED_LISTS: Family<Seq, Vec<(DocId, DocId)>, part::Followed> =
    Family::new(Data, b'b', "list of current values");
/// It counts only while the header says `Joining`.
pub const JOINING: Family<(), Joining, part::Followed> = Family::new(Data, b'j', "list of new triggers");
/// Read these through [`Reader::program`](super::Reader::program) or its like, which add the last upgrade.
pub const PROGRAMS: Family<Name, Installed, part::Programs> = Family::new(Data, b'p', "program");
pub const UPGRADES: Family<Name, Upgraded, part::Programs> = Family::new(Data, b'q', "program");
/// Each counts as a use of its code.
pub const PREVIOUS: Family<Name, Previous, part::Programs> =
    Family::new(Data, b'P', "program's previous version");
/// The last bounds of the last program to be removed under each name, if it had any. From version 5.
pub const REMOVED_CONFINED: Family<Name, Bounds, part::Programs> =
    Family::new(Data, b'X', "note of a removed program");
/// The `acceptFrom` of the last program to be removed under each name. From version 5.
pub const REMOVED: Family<Name, Vec<Text>, part::Programs> =
    Family::new(Data, b'S', "note of a removed program");
/// By a removed program's successor and a target: the seq of its first deploy, and the number of its first letter there
/// that asked for a reply. From version 5.
pub const FIRST_QUESTIONS: Family<(Name, Name), (Seq, u64), part::Programs> =
    Family::new(Data, b'Q', "note of a program's sends");
pub const CODE: Family<CodeHash, Arc<Code>, part::Programs> = Family::new(Data, b'c', "source");
pub const CODE_USES: Family<CodeHash, CodeUse, part::Programs> =
    Family::new(Data, b'u', "count of a source's programs");
/// By source.
pub const MARKS: Family<Name, Mark, part::Inbox> = Family::new(Data, b'm', "delivery mark");
/// The last number taken, by source and leadership, for those that the source's mark has no more room for.
pub const OLD_MARKS: Family<(Name, u64), u64, part::Inbox> = Family::new(Data, b'l', "delivery mark");
/// By target.
pub const OUTBOX_ENDS: Family<Name, OutboxEnds, part::Outbox> = Family::new(Data, b's', "outbox counter");
/// By target: its outbox rows up to this number are set aside. From version 5.
pub const OUTBOX_FLOORS: Family<Name, u64, part::Outbox> = Family::new(Data, b'W', "floor of an outbox");
/// The outbox rows that are set aside, and may have arrived. From version 5.
pub const IN_DOUBT: Family<(Name, u64), (), part::Outbox> =
    Family::new(Data, b'G', "note of an effect in doubt");
/// By the name of the space that was deleted. From version 5.
pub const FAREWELLS: Family<Name, Farewell, part::Outbox> =
    Family::new(Data, b'F', "note of a target's deletion");
/// From version 5.
pub const VACATED: Family<(), Vacated, part::Inbox> = Family::new(Data, b'D', "time of a deletion");
pub const FAILURES: Family<u64, FailureRow, part::Failures> = Family::new(Data, b'f', "failure");
pub const FAILURE_NUMBERS: Family<EventId, u64, part::Failures> = Family::new(Data, b'n', "failure's number");
/// Those of listed failures and their pending retries. From version 5.
pub const SEEDS: Family<EventId, KeptSeed, part::Failures> = Family::new(Data, b'E', "event's seed");
/// By program, then [`timer_name`].
pub const TIMER_KEYS: Family<(Name, (u8, Text)), NamedTimer, part::Timers> =
    Family::new(Data, b'k', "key of a delayed send");
/// By program.
pub const ORPHANS: Family<Name, Orphans, part::Timers> =
    Family::new(Data, b'r', "note of a removed program's timers");
/// By program and stream.
pub const TICK_KEYS: Family<(Name, Name), TickKey, part::Schedules> =
    Family::new(Data, b't', "key of a schedule");
pub const SECRETS: Family<Name, StoredSecret, part::Secrets> = Family::new(Data, b'w', "secret");
/// The keys of the keyed hashes that the space has stored.
pub const FINGERPRINT_KEYS: Family<(), Vec<StoredSecret>, part::Keys> =
    Family::new(Data, b'h', "keys of fingerprints");
/// By the digest of the idempotency key of a request that began or joined a deletion.
pub const DELETION_KEYS: Family<[u8; 16], NextTenant, part::Deletion> =
    Family::new(Data, b'y', "key of a deletion");
/// Only a name that an earlier format deleted needs these. By the second that a token named as its issue before
/// that had come: the space's seq then, or 0 if it was refused.
pub const EARLY_TOKENS: Family<u64, Seq, part::Life> = Family::new(Data, b'e', "record of a token");
pub const SIZE: Family<(), Size, part::Quota> = Family::new(Data, b'z', "size of a space");
/// Only a space that is full, or on a nearly full disk, needs it. From version 5.
pub const OVERDRAWN: Family<(), Overdrawn, part::Quota> =
    Family::new(Data, b'O', "allowance of a full space");
/// Only a space that is nearly full has these two. From version 5.
pub const BURDEN: Family<(), Burden, part::Quota> =
    Family::new(Data, b'V', "size of confined programs' events");
pub const CUT_OFF: Family<(), CutOff, part::Quota> =
    Family::new(Data, b'C', "list of programs that are cut off");
/// The same, from version 6.
pub const HEAVY: Family<(), Heavy, part::Quota> = Family::new(Data, b'H', "list of heavy accounts");
pub const FAULTS: Family<(), Vec<Fault>, part::Commits> = Family::new(Data, b'x', "list of injected faults");

pub const EVENTS: Family<Seq, Event, part::Queue> = Family::new(Queues, b'e', "event");
pub const CHANGES: Family<Seq, Change, part::Changes> = Family::new(Queues, b'c', "change");
/// By the number of their commit, and their place in it.
pub const DEFERRED_CHANGES: Family<(u64, u64), ValueChange, part::Triggers> =
    Family::new(Queues, b'd', "deferred change");
/// By that number: the programs and prefixes that are to be told.
pub const DEFERRED_TRIGGERS: Family<u64, Vec<(Name, Vec<Text>)>, part::Triggers> =
    Family::new(Queues, b'g', "list of deferred triggers");
/// By the same number. From version 5.
pub const DEFERRED_TURNS: Family<u64, DeferredTurn, part::Triggers> =
    Family::new(Queues, b'T', "note of deferred events");
/// How many events are left to be made of those, by program.
pub const OWED_EVENTS: Family<(), BTreeMap<Name, u64>, part::Triggers> =
    Family::new(Queues, b'n', "count of deferred events");
/// By target and number.
pub const OUTBOX: Family<(Name, u64), OutboxRow, part::Outbox> = Family::new(Queues, b'o', "outbox row");
pub const TIMERS: Family<TimerKey, Timer, part::Timers> = Family::new(Queues, b't', "delayed send");
/// By the seq in the id of the marker that they wait for, and their order behind it.
pub const DUE_TIMERS: Family<(Seq, u64), DueTimer, part::Timers> =
    Family::new(Queues, b'u', "delayed send that is due");
/// By when to look at it, which is when it is due unless it has to wait, and its schedule's number.
pub const TICKS: Family<(UnixMs, u64), NextTick, part::Schedules> = Family::new(Queues, b's', "schedule");
pub const REQUESTS: Family<RequestKey, PendingRequest, part::Requests> =
    Family::new(Queues, b'h', "HTTP request");
/// By a request's seq, once it has been put off with a large one. From version 7.
pub const REQUEST_BODIES: Family<Seq, bytes::Bytes, part::Requests> =
    Family::new(Queues, b'b', "body of a request");
/// By a request's seq, from its first attempt on. From version 6.
pub const ATTEMPTS: Family<Seq, Attempts, part::Requests> =
    Family::new(Queues, b'a', "record of a request's attempts");
/// By program and key. From version 6.
pub const REQUEST_KEYS: Family<(Name, Text), RequestKey, part::Requests> =
    Family::new(Queues, b'k', "key of a request");
/// By program and seq: the requests that are cancelled, but not yet withdrawn. From version 7.
pub const LATE_CANCELS: Family<(Name, Seq), LateCancel, part::Requests> =
    Family::new(Queues, b'x', "cancel of a request");
/// The timers that are cancelled, but may still have their rows. From version 7.
pub const DISCARDED_TIMERS: Family<TimerKey, (), part::Timers> =
    Family::new(Queues, b'y', "cancel of a delayed send");
/// By a request's seq: the values of secrets that its attempts have carried.
pub const CARRIED: Family<Seq, Vec<StoredSecret>, part::Secrets> =
    Family::new(Queues, b'w', "record of a request's secrets");

/// By a digest of the user's name and the key.
pub const KEYS: Aging<[u8; 16], KeyUse, part::Keys> = Aging::new(0, b'k', "idempotency key");
/// All that a deletion leaves of those.
pub const FORMER_KEYS: Aging<[u8; 16], (), part::Deletion> = Aging::new(0, b'f', "idempotency key");
pub const fn outcomes<'a>() -> Aging<super::ShortId<'a>, Conclusion, part::Outcomes> {
    Aging::new(1, b'o', "outcome")
}
/// Those of formats 2 and 3, which are read where they lie.
pub const OLD_OUTCOMES: Aging<EventId, Conclusion, part::Outcomes> = Aging::new(1, b'r', "outcome");

/// Those in which the space has keys or outcomes.
pub const PERIODS: Family<Period, (), part::Expiry> = Family::new(History, b'p', "period");
/// Those of format 1.
pub const STAMPED_KEYS: Family<StampedKey, (Millis, KeyUse), part::Keys> =
    Family::new(History, b'k', "idempotency key");
/// By a digest of the hook and its delivery's key.
pub const HOOK_KEYS: Family<[u8; 16], HookKey, part::Posts> = Family::new(History, b'h', "key of a webhook");
/// The same digests, after the reading of the age clock at which each was stored.
pub const HOOK_KEY_AGES: Family<(Millis, [u8; 16]), (), part::Posts> =
    Family::new(History, b'o', "key of a webhook");
/// Retries that are pending, and the outcomes of format 1.
pub const RECEIPTS: Family<EventId, Receipt, part::Outcomes> = Family::new(History, b'r', "outcome");
/// By a line's number modulo [`LOG_LINES`].
pub const LOGS: Family<u64, LogEntry, part::Logs> = Family::new(History, b'l', "log line");
/// By number: those that a confined program has pushed out of that ring. From version 5.
pub const SPARED_LOGS: Family<u64, LogEntry, part::Logs> = Family::new(History, b'L', "log line");
/// Their numbers, by program, oldest first.
pub const SPARED_NUMBERS: Family<Name, Vec<u64>, part::Logs> =
    Family::new(History, b'N', "list of log lines");

impl super::Row for Vec<u64> {}

pub const LOG_LINES: u64 = 1_000;

/// Where the value with this id, or those under this prefix, lie.
pub fn values_of(id: &str) -> &'static Family<DocId, Versioned, part::Values> {
    if id.starts_with('@') { &DERIVED } else { &DOCS }
}

/// The length of a user's name, that name, and an idempotency key.
pub type StampedKey = (u16, (Text, Text));

/// A trigger's program, the length of its prefix, and a derived value under that.
pub type GapKey = (Name, (u16, DocId));

/// The one row that is of no space. Its layout never changes, since it tells an earlier release to keep off.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ShardRow {
    pub age: Millis,
    pub version: tidewell_model::version::Version,
}

impl super::Row for ShardRow {}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct GraphRow {
    pub node: GraphNode,
    /// The seq of the first wave that has found it stuck since it was last computed.
    pub stuck_at: Option<Seq>,
}

/// What a commit did to one document or derived value, as its triggers are told.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ValueChange {
    pub id: DocId,
    pub payload: Json,
    pub hops: Hops,
    pub cause: Cause,
    /// Why its events are listed as failures, and not queued.
    pub failure: Option<EventError>,
    pub is_gap: bool,
    /// It is a derived value's first, which comes of its program's deploy.
    pub is_initial: bool,
}

impl ValueChange {
    /// Installing a program must not fire that program.
    pub fn spares(&self, program: &Name) -> bool {
        self.spared() == Some(program.as_str())
    }

    pub fn spared(&self) -> Option<&str> {
        self.is_initial.then(|| Some(self.id.derived_parts()?.0)).flatten()
    }
}

impl super::Row for ValueChange {}

/// What has one number in the line of deferred events.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum DeferredTurn {
    /// A commit's changes, whose events count as accepted at its time, and are for the programs that there were at its seq.
    Changes(Stamp, Seq),
    /// The marker of a program's timers that fell due while it was owed events, with the seq that they wait under.
    Marker(Name, Seq),
}

impl super::Row for DeferredTurn {}

impl super::Row for Vec<(Name, Vec<Text>)> {}

impl super::Row for BTreeMap<Name, u64> {}

/// Tells which derived values a deploy was the first to follow.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Joining {
    /// Those of its triggers that no earlier one covered.
    pub prefixes: Vec<Text>,
    /// The triggers of the code that it replaced.
    pub replaced: Vec<Text>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Installed {
    /// The seq of its first deploy. Timers set earlier belong to a removed program of the same name.
    pub since: Seq,
    pub program: Program,
    /// The seq that last changed it.
    pub version: Seq,
    /// The deployer's own text, which means nothing to the cluster.
    pub annotation: Text,
}

/// What upgrades have changed of a program since its last deploy. It lies apart, so that they rewrite no config.
/// The manifest is that of the code's [`CodeUse`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Upgraded {
    pub code: CodeHash,
    pub version: Seq,
}

/// A program as it was before its code or config last changed.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Previous {
    pub code: CodeHash,
    /// `None` if it is the present one.
    pub config: Option<tidewell_model::Json>,
    pub annotation: Text,
    /// A customer may go back to it: it had `can`, and nobody else has taken its config away.
    pub was_confined: bool,
}

impl super::Row for Previous {}

impl super::Row for Bounds {}

impl super::Row for Vec<Text> {}

impl super::Row for (Seq, u64) {}

impl Installed {
    pub fn after(mut self, upgrade: Option<(Upgraded, Manifest)>) -> Self {
        if let Some((Upgraded { code, version }, manifest)) = upgrade {
            (self.program.code, self.program.manifest, self.version) = (code, manifest, version);
        }
        self
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct CodeUse {
    pub programs: u64,
    pub manifest: Manifest,
}

/// How far the rows for one target have been numbered. Format 1 left a gap at each takeover.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct OutboxEnds {
    pub last: RowPlace,
    /// The rows up to this number were sent before the space was last deleted.
    pub disowned: u64,
}

/// How far a space had got when it heard of another's last deletion. What it had sent by then is for no later tenant.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Farewell {
    pub next_tenant: tidewell_model::Tenant,
    pub seq: Seq,
    /// The last number in its outbox for that space.
    pub last_row: u64,
}

impl super::Row for Farewell {}

/// When a name's last deletion ended, or its shard was given up.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Vacated(pub UnixMs);

impl super::Row for Vacated {}

/// The bytes that a space has added since it ran short of room.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Overdrawn {
    pub answers: u64,
    pub runs: u64,
    pub derived: u64,
}

impl super::Row for Overdrawn {}

/// The part of a space's last count that its confined programs' events take.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Burden {
    /// Failed and pending ones, and indexes' notes.
    pub events: u64,
    pub deferred: u64,
}

impl super::Row for Burden {}

impl Burden {
    pub fn bytes(self) -> u64 {
        self.events + self.deferred
    }
}

/// The confined programs whose accounts are beyond their allowances.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Heavy {
    /// For one that is full, the bytes that it may grow to.
    pub programs: BTreeMap<Name, Option<u64>>,
    /// The bytes of all confined programs' pending events.
    pub pending: u64,
}

impl super::Row for Heavy {}

/// The confined programs that are told of no changes.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct CutOff {
    pub programs: BTreeSet<Name>,
    /// The numbers of the failures that tell of what they have missed, and the seqs after which that began.
    pub failures: BTreeMap<Name, (u64, Seq)>,
}

impl super::Row for CutOff {}

/// A space's keys and rows, in bytes: what its last count found, and what it has written since.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Size {
    pub counted: u64,
    pub written: u64,
    /// The share of `counted` that goes only by being carried out: the outbox, HTTP requests and deferred changes.
    pub outbox: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct KeptSeed(pub tidewell_model::run::Seed);

impl super::Row for KeptSeed {}

/// A failure, with what a retry needs besides.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FailureRow {
    pub failure: Failure,
    pub again: Again,
    pub cause: Cause,
}

impl FailureRow {
    /// The program of this space that has brought it about, if that is known.
    pub fn author(&self) -> Option<&Name> {
        match &self.again {
            Again::Letter { sender, .. } | Again::LetterFor { sender, .. } | Again::Replied { sender } => {
                Some(sender)
            }
            Again::Timer(timer) => Some(&timer.sender),
            _ => self.failure.target.is_none().then_some(&self.failure.program),
        }
    }

    pub fn listed(self, number: u64) -> ListedFailure {
        // For effects that are lost or unreadable.
        let is_stand_in = self.failure.stream.is_empty() && self.failure.target.is_some();
        ListedFailure {
            number,
            failure: self.failure,
            replied: matches!(self.again, Again::Never | Again::Replied { .. }) && !is_stand_in,
            cause: self.cause,
        }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Again {
    Event {
        source: Source,
        key: Option<Text>,
    },
    Letter {
        sender: Name,
        target: Name,
        stream: Name,
    },
    Request {
        seq: Seq,
        request: Box<HttpRequest>,
    },
    /// The failure was its sender's one reply.
    Never,
    /// Its program lacked the right to send it, or nobody can tell whether it was cancelled in time.
    Timer(Box<Timer>),
    /// A letter that names its target's tenant. From version 6.
    LetterFor {
        sender: Name,
        target: Name,
        tenant: tidewell_model::Tenant,
        stream: Name,
    },
    /// As `Never`, for a send by this program. From version 7.
    Replied {
        sender: Name,
    },
    /// From format 1, which did not record whether the sender had a reply. It is only ever read.
    #[serde(skip)]
    IfForced(Box<Again>),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum StoredSecret {
    Encrypted {
        key: KeyId,
        bytes: Vec<u8>,
    },
    /// Under each of two keys, while the cluster's secret is being changed.
    Twice([(KeyId, Vec<u8>); 2]),
    /// As format 1 had it. It is only ever read.
    #[serde(skip)]
    Plain(Secret),
}

/// When a request's next try is due, and the seq that names it.
pub type RequestKey = (UnixMs, Seq);

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct PendingRequest {
    /// With its seq, this makes its id.
    pub leadership: Leadership,
    pub program: Name,
    pub request: HttpRequest,
    pub hops: Hops,
    /// One more for each retry of its failure.
    pub attempt: u32,
    pub since: UnixMs,
    pub tries: u32,
    /// How long after its last try this one is due.
    pub wait: Millis,
    /// The space's seq when it was made, or its failure retried. A program deployed later is another.
    pub queued_at: Seq,
    pub cause: Cause,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Attempts {
    pub begun: u32,
    /// All but those that are known never to have left.
    pub may_have_arrived: u32,
    /// The end of the last has not been recorded.
    pub is_open: bool,
    pub first_at: UnixMs,
    /// How the last has failed.
    pub last_fault: String,
}

impl super::Row for Attempts {}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LateCancel {
    pub place: RequestKey,
    /// The seq of its program's first deploy. An earlier request is a removed program's, and goes on.
    pub since: Seq,
    /// By a later request with its key.
    pub is_replaced: bool,
}

impl super::Row for LateCancel {}

impl super::Row for bytes::Bytes {}

/// When a timer is due, and its number.
pub type TimerKey = (UnixMs, u64);
/// A timer that is due this late is held: the rest is a reading of its space's stopwatch.
pub const HELD: u64 = 1 << 62;
/// Formats 4 and 5 kept a timer under this date or a later one while its cancel was open.
pub const OPEN: u64 = 3 * HELD;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NamedTimer {
    pub timer_key: TimerKey,
    /// Without one, a timer with a key can be cancelled until its date. From version 5, its start dates the letter.
    pub deadline: Option<Deadline>,
}

/// A cancel is in time if it was accepted no later than `delay` after the event that set the timer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Deadline {
    pub event: Seq,
    pub start: Stamp,
    pub delay: Millis,
    /// That of a cancel which the stamps leave open.
    pub cancel: Option<Stamp>,
}

/// When an event was accepted. See `rules/effects/cancels.rs` for when it has a doubt.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stamp {
    pub at: UnixMs,
    pub doubt: Doubt,
    pub moment: Option<Moment>,
    /// The late end of the doubt is the time that most clocks had left. Formats 4 and 5 set it only without such an end.
    #[serde(rename = "is_suspect")]
    pub follows_setback: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Timer {
    pub set_at: Seq,
    pub sender: Name,
    pub key: Option<Text>,
    pub target: Name,
    pub letter: Letter,
    pub cause: Cause,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct DueTimer {
    pub timer_key: TimerKey,
    pub timer: Timer,
}

/// A schedule's next tick.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename = "Tick")]
pub struct NextTick {
    pub program: Name,
    pub schedule: Schedule,
    pub due: UnixMs,
    /// That of the tick before.
    pub last_event: Option<Seq>,
}

impl super::Row for NextTick {}

impl NextTick {
    pub fn name(&self) -> (Name, Name) {
        (self.program.clone(), self.schedule.stream.clone())
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TickKey(pub (UnixMs, u64));

impl super::Row for TickKey {}

/// The timers that a removed program has left, and that have yet to be deleted.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Orphans {
    /// Those with higher numbers belong to a later program of the same name.
    pub last_timer: u64,
    /// The last of the program's keys that has been visited.
    pub cursor: Option<Vec<u8>>,
}

/// Names a timer among its program's: by the program's key, or else by its number.
pub fn timer_name(key: Option<&Text>, number: u64) -> (u8, Text) {
    key.map_or_else(|| (0, number.to_string().into()), |key| (1, key.clone()))
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub prefix: Text,
    pub mode: LoadFault,
    pub injected_at: UnixMs,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct KeyUse {
    /// A hash of the request.
    #[serde(with = "postcard::fixint::le")]
    pub fingerprint: u64,
    pub answer: FirstAnswer,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FirstAnswer {
    /// A commit's, or an event's from format 1.
    Seq(Seq),
    /// The message that an expectation was refused with.
    Mismatch(String),
    Deployed(CodeHash, Seq),
    Retried(EventId, Seq),
    Posted(Seq, Leadership),
    /// A post found no such program or stream.
    NotFound,
    /// From version 6.
    Cleared(tidewell_model::bulk::Cleared),
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Conclusion {
    /// How far the event's seq is above the one in its id, or above 0 if that has none.
    seq_offset: u64,
    /// How far the commit's seq is above the event's.
    commit_offset: u64,
    user: Option<Text>,
    outcome: Outcome,
    cause: ShortCause,
}

fn seq_in(id: &EventId) -> Seq {
    if let EventId::Local { seq, .. } = id { *seq } else { 0 }
}

impl Conclusion {
    pub fn new(
        id: &EventId,
        seq: Seq,
        user: Option<Text>,
        cause: &Cause,
        (outcome, commit): (Outcome, Seq),
    ) -> Self {
        Self {
            seq_offset: seq.wrapping_sub(seq_in(id)),
            commit_offset: commit.wrapping_sub(seq),
            user,
            outcome,
            cause: ShortCause::new(cause, id.origin()),
        }
    }

    pub fn into_outcome(self) -> Outcome {
        self.outcome
    }

    pub fn into_receipt(self, id: &EventId) -> Receipt {
        let seq = seq_in(id).wrapping_add(self.seq_offset);
        let finished = Some((self.outcome, seq.wrapping_add(self.commit_offset)));
        Receipt { stamp: Millis::MAX, seq, user: self.user, finished, cause: self.cause.whole(id.origin()) }
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Receipt {
    /// A reading of the shard's age clock, or `Millis::MAX` if no sweep is to delete it.
    pub stamp: Millis,
    pub seq: Seq,
    pub user: Option<Text>,
    /// `None` while a retry is pending.
    pub finished: Option<(Outcome, Seq)>,
    pub cause: Cause,
}

/// The id of the event that a webhook's delivery became.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct HookKey(pub Seq, pub Leadership);

impl super::Row for HookKey {}

/// The tenant that followed a deletion.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NextTenant(pub tidewell_model::Tenant);
