//! Everything that one node sends to another. Any message may be lost, delayed or doubled.

use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::backup::{CutStep, PinnedRead};
use crate::cluster::{ClusterMessage, TimeMessage};
use crate::feed::{Beat, Feed, Holder};
use crate::following::BackupNotice;
use crate::request::{Refusal, Request, Response, Selection};
use crate::roster::Filter;
use crate::settings::Settings;
use crate::subscription::{Order, Results};
use crate::succession::SuccessionMessage;
use crate::traffic::TrafficMessage;
use crate::watch::{Continuation, Push};
use crate::{BootId, Epoch, Millis, Name, NodeId, Seq, SpaceHash, Tenant, UnixMs};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Message {
    /// To the leader of the space's shard.
    Call {
        id: CallId,
        space: Name,
        request: Request,
        issued: Option<Issued>,
    },
    /// To the leader of the shard that holds `hash`, which answers with the `Spaces` of that hash's lane.
    Survey {
        id: CallId,
        hash: SpaceHash,
        filter: Box<Filter>,
    },
    /// To the leader of the shard that holds `hash`: ends its injected faults.
    ClearFaults {
        id: CallId,
        hash: SpaceHash,
    },
    /// To the lane that leads `hash`.
    Cut {
        id: CallId,
        hash: SpaceHash,
        step: CutStep,
    },
    /// To the store that keeps a snapshot.
    Pinned {
        id: CallId,
        space: Option<Name>,
        read: Box<PinnedRead>,
    },
    /// To a lease holder: a read that involves derived values. It answers with `Docs` at or after the
    /// holder's seq, once what it saw has committed.
    Query {
        id: CallId,
        space: Name,
        holder: Holder,
        selection: Selection,
        /// How long the asker waits. The holder then drops the read.
        patience: Millis,
    },
    /// To a lease holder, which answers with `Ordered` at once.
    Order {
        id: CallId,
        order: Arc<Order>,
    },
    /// To a lease holder, which answers with `Waits` at once. Another epoch may be another tenant's.
    Inspect {
        id: CallId,
        space: Name,
        epoch: Epoch,
    },
    /// The answer to any of those above. It may come from another node than was asked.
    Reply {
        id: CallId,
        result: Result<Response, Refusal>,
    },
    /// To another copy of the shard: a read that this copy's disk failed.
    Reread(Box<ReadJob>),

    Feed(Feed),
    /// An executor's answer to a nudge.
    Alive {
        space: Name,
        epoch: Epoch,
    },
    /// From a store to an executor that holds, or might hold, its leases.
    Probe,
    Beat(Beat),
    /// From a leader to the gateway of a node that serves watches.
    Push(Push),
    /// From a lease holder to a gateway that has subscribed to queries.
    Results(Box<Results>),

    /// From a store to all copies of its shards, again and again while its disk is nearly full.
    NearlyFull,
    Succession(Box<SuccessionMessage>),

    /// Consensus, snapshots and recovery, in the replica crate's own encoding.
    Replica(Bytes),
    Cluster(ClusterMessage),
    Time(TimeMessage),
    Backup(Box<BackupNotice>),
    Traffic(Box<TrafficMessage>),
    /// Like a push, from version 6 on.
    Continuation(Box<Continuation>),
    /// From version 6. To the lane that leads `hash`, which would otherwise have them from its map a little later.
    Settle {
        id: CallId,
        hash: SpaceHash,
        settings: Arc<Settings>,
    },
    /// To the leader of the shard that holds the track's hash, which answers with `Changes`. From version 6.
    Changes {
        id: CallId,
        ask: Box<crate::change_feed::Ask>,
    },
    /// To their leaders, well before `NearlyFull`, and only while the cluster has a change feed.
    ShortOfRoom,
    /// From version 6. To the lane that leads `hash`, which counts its spaces under the prefix by their releases.
    Tally {
        id: CallId,
        hash: SpaceHash,
        prefix: crate::Text,
    },
    /// From version 7. From a store to all copies of its shards, again and again while it has little free disk.
    Room(Room),
    /// In place of `Changes`, from version 7.
    ChangesIf {
        id: CallId,
        ask: Box<crate::change_feed::Ask>,
        conditions: Box<crate::change_feed::Conditions>,
    },
    /// From a store whose change logs have outgrown their part of its disk, to the leaders of those that have more than
    /// these bytes. From version 7.
    ChangeLogRoom(u64),
}

/// What a store's disk can take until it next says so.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Room {
    /// The free bytes that writes may use up.
    pub spare: u64,
    /// How many stores share them.
    pub leaders: u32,
    /// Accepted events may still add to their spaces.
    pub may_grow: bool,
    /// Its spaces take effects, although it may be nearly full.
    pub takes_arrivals: bool,
}

impl Room {
    pub const EVERY: Millis = 200;
    /// For a nearly full store before version 7, which gives no figures. Each leader then writes up to 13 MiB a second.
    pub const GUESSED: Self = Self { spare: 192 << 20, leaders: 12, may_grow: true, takes_arrivals: false };
}

/// For which of a name's tenants a call is made. Any other refuses it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Issued {
    /// A user's token names it. The time of signing counts only for a name whose tenants may share a number.
    Token(Tenant, UnixMs),
    /// The admin names it, or a watch has begun with it.
    For(Tenant),
    /// A `Token` of an identity provider, which the settings of `revision` have allowed. A shard with later ones refuses
    /// it. `voucher` tells the gateway what to look for in those. It and the second of signing are short, so that no
    /// message grows. From version 7.
    Vouched { tenant: Tenant, second: u32, revision: u64, voucher: [u8; 3] },
}

impl Issued {
    /// In place of the time, for a token that is signed with the key of this one cluster. It is younger than the
    /// cluster's restore, and than any deletion in format 3, whatever the clocks say. From version 6.
    pub const WITH_OWN_KEY: UnixMs = UnixMs::MAX;

    pub fn tenant(self) -> Tenant {
        let (Self::Token(tenant, _) | Self::For(tenant) | Self::Vouched { tenant, .. }) = self;
        tenant
    }

    pub fn vouched(tenant: Tenant, at: UnixMs, revision: u64, voucher: [u8; 3]) -> Self {
        let second = if at == Self::WITH_OWN_KEY {
            u32::MAX
        } else {
            (at / 1_000).min(u64::from(u32::MAX - 1)) as u32
        };
        Self::Vouched { tenant, second, revision, voucher }
    }

    /// That of the settings which it rests on, if it rests on any.
    pub fn revision(self) -> Option<u64> {
        if let Self::Vouched { revision, .. } = self { Some(revision) } else { None }
    }

    /// What is left to check once the revision has passed.
    pub fn without_revision(self) -> Self {
        match self {
            Self::Vouched { tenant, second: u32::MAX, .. } => Self::Token(tenant, Self::WITH_OWN_KEY),
            Self::Vouched { tenant, second, .. } => Self::Token(tenant, UnixMs::from(second) * 1_000),
            _ => self,
        }
    }
}

/// Matches a reply to its request.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CallId {
    /// Keeps a late reply to an earlier start of the process from being taken for this one's.
    #[serde(with = "postcard::fixint::le")]
    pub boot: BootId,
    /// Which caller of the process: an executor thread, a courier, or one of the gateway's.
    pub lane: u16,
    pub number: u64,
}

/// A request that only reads, to be answered off the leader's thread from a committed snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReadJob {
    pub asker: NodeId,
    pub id: CallId,
    pub space: Name,
    pub request: Request,
    /// A snapshot older than this must not answer.
    pub min_seq: Seq,
    /// The copies to try next, should this one be unable to read.
    pub other_copies: Vec<NodeId>,
}

impl ReadJob {
    /// A read of a whole shard has no space.
    pub fn on_this_copy(asker: NodeId, id: CallId, space: Option<Name>, request: Request) -> Self {
        let space = space.unwrap_or_else(|| Name::new("none").expect("it is a name"));
        Self { asker, id, space, request, min_seq: 0, other_copies: Vec::new() }
    }

    pub fn pinned(asker: NodeId, id: CallId, space: Option<Name>, read: PinnedRead) -> Self {
        Self::on_this_copy(asker, id, space, Request::Pinned(Box::new(read)))
    }

    /// A hash of the shard that it reads.
    pub fn hash(&self) -> SpaceHash {
        match &self.request {
            Request::Pinned(read) if let Some(first) = read.shard() => first,
            Request::Changes(ask, _) => ask.track.hash(),
            _ => self.space.space_hash(),
        }
    }

    /// It reads a snapshot that was taken earlier, so its store need not hold the shard any more.
    pub fn is_of_kept_snapshot(&self) -> bool {
        use PinnedRead::{Docs, Entries, Renew, Rows, Saved};
        matches!(&self.request, Request::Pinned(read) if matches!(**read, Docs(..) | Rows(_) | Renew(_) | Entries(_) | Saved(..)))
    }
}
