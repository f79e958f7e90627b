//! What members, foremen and the controller say to each other.

use std::cmp::Ordering;
use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewell_model::cluster::{
    Answer, CONTROL_GROUP, ClusterId, ClusterMessage, ClusterStatus, NodeInfo, Question, Role,
};
use tidewell_model::routing::Route;
use tidewell_model::storage::HashRange;
use tidewell_model::version::{Build, Version, Versions};
use tidewell_model::{ApiError, BootId, Message, NodeId, ShardId, SpaceHash, Text, UnixMs, wire};

use crate::atlas::Delta;
use crate::census::Census;
use crate::fence::Ground;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToMember {
    /// From a node without a map to its seeds. A seed with a small map answers with `News`.
    Hello(Role),
    /// The seed knows of no cluster. With how many nodes it has told so.
    NoCluster(Unmapped, usize),
    /// The seed has let in enough newcomers for now. With how many it has put off.
    Later(usize),
    /// The sender's map is too large to send to every newcomer, or is not for a store. This node has one too.
    Referral(NodeInfo),
    /// To a seed, from a node that cannot reach the controller.
    Seeking(NodeInfo),
    /// The seed's answer: the stores that are not where its map has them.
    Moved(Vec<NodeInfo>),
    Fetch {
        since: u64,
        role: Role,
    },
    News(Option<Delta>),
    /// To a relay, or in answer to a ping.
    Beat {
        stamp: Stamp,
        /// The receiver is the sender's relay.
        stays: bool,
        tidings: Tidings,
    },
    /// A relay's answer to a beat.
    Relayed {
        news: Option<Delta>,
        controller: Option<NodeId>,
    },
    /// The controller's answer to a beat.
    Heard(Option<Delta>),
    /// The controller's answer to a start's first report.
    Admitted {
        /// The report's. With it, `map_version` is known to date from after the node's start.
        boot: BootId,
        map_version: u64,
    },
    /// For nodes further down the tree.
    Letters(Vec<Letter>),
    /// The controller wants a witness, for a node whose last report had this stamp.
    Check(NodeId, Option<Stamp>),
    Ping,
    /// The controller will not have this node.
    Denied(String),
    /// The receiver asked a node that does not lead the control group.
    AskInstead(Option<NodeId>),
    Holdings(Vec<Holding>),
    /// To a store, for a survey or a roll call.
    ShowMap {
        since: u64,
    },
    Shown(Option<Delta>),
    /// From a retired store, with the version of its map.
    Leaving {
        version: u64,
    },
    /// The sender has saved a current map that is as late. The retired store exits once two have.
    Farewell,
    /// From the store's own steering, for as long as it needs a `Census`.
    CallRoll,
    /// The operator's word that a roll call may do without these stores.
    Excuse(BTreeSet<NodeId>),
    Answer {
        number: u64,
        answer: Result<Answer, ApiError>,
    },
    /// Only causes a handshake.
    Knock,
    /// From an executor that has met a store without one of its fences.
    ShowFences,
    /// The answer: the stamps of all that stand.
    Fences(BTreeSet<u64>),
    /// From the store's own foreman: the ground of its copies of shards.
    Held(Vec<Ground>),
    /// Likewise, before it goes on without some stores. The same stamp makes the same fences.
    Fence {
        stamp: u64,
        lost: Vec<(NodeId, Ground)>,
        once_saved: ToForeman,
    },
    /// In place of an answer: the control group cannot go on without these stores.
    Awaiting {
        number: u64,
        question: Question,
        stores: Vec<NodeId>,
    },
    /// From version 6: a `Beat`, with each report's remarks.
    RemarkedBeat {
        stamp: Stamp,
        stays: bool,
        tidings: Tidings,
        remarks: Vec<Remarks>,
    },
    /// From version 6: an `Answer` with a status, and each node's cut links.
    Status {
        number: u64,
        status: ClusterStatus,
        cut_links: Vec<Vec<NodeId>>,
    },
    /// From version 7, for `SurveyProposals`.
    HoldingsAndProposals(Vec<(Holding, Option<Proposals>)>),
}

/// A node that has no map.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Unmapped {
    pub info: NodeInfo,
    /// `None` until it has reached them all.
    pub seeds: Option<BTreeSet<NodeId>>,
    pub holds_copies: bool,
    pub versions: Versions,
}

/// Orders what one start of a node has sent, which may arrive by different ways.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub boot: BootId,
    pub beat: u64,
}

impl Stamp {
    /// Whether the other is known to be no later.
    pub fn covers(self, other: Self) -> bool {
        self.boot == other.boot && self.beat >= other.beat
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct NodeReport {
    pub info: NodeInfo,
    pub stamp: Stamp,
    /// Those that have passed it on so far.
    pub relays: Vec<NodeId>,
    pub cluster: Option<ClusterId>,
    /// This start has yet to learn which version is current.
    pub is_first: bool,
    pub map_version: u64,
    pub build: Build,
    /// In its map, which a store has saved.
    pub cluster_version: Version,
    pub activity: Activity,
}

/// What a beat takes up the tree.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Tidings {
    /// The sender's.
    pub map_version: u64,
    /// Only from an executor, which gives up a map that differs.
    pub map_digest: Option<u64>,
    pub reports: Vec<NodeReport>,
    /// Nodes that have answered no ping, each with the last that its witness knew of it.
    pub silent: Vec<(NodeId, Option<Stamp>)>,
}

impl Tidings {
    /// Only a node that knows of version 6 makes any, so all others can read them.
    fn remarks(&self) -> Option<Vec<Remarks>> {
        let all = || self.reports.iter().map(|report| &report.activity.remarks);
        all().any(|it| *it != Remarks::default()).then(|| all().cloned().collect())
    }

    pub fn with_remarks(mut self, remarks: Vec<Remarks>) -> Self {
        self.reports.iter_mut().zip(remarks).for_each(|(report, remarks)| report.activity.remarks = remarks);
        self
    }

    pub fn for_controller(self) -> ToController {
        match self.remarks() {
            Some(remarks) => ToController::RemarkedBeat(self, remarks),
            None => ToController::Beat(self),
        }
    }

    pub fn for_member(self, stamp: Stamp, stays: bool) -> ToMember {
        match self.remarks() {
            Some(remarks) => ToMember::RemarkedBeat { stamp, stays, tidings: self, remarks },
            None => ToMember::Beat { stamp, stays, tidings: self },
        }
    }
}

/// A message on its way down the tree.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Letter {
    /// The addressee first, and the next hop last.
    pub path: Vec<NodeId>,
    pub message: Message,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToController {
    Beat(Tidings),
    Ask {
        number: u64,
        question: Question,
    },
    /// A survey that began at this version of the map has found no copy of the shard.
    GiveUp {
        shard: ShardId,
        range: HashRange,
        surveyed_at: u64,
        heir: NodeId,
        lost: Vec<NodeId>,
    },
    /// From version 6: a `Beat`, with each report's remarks.
    RemarkedBeat(Tidings, Vec<Remarks>),
    /// Takes the place of `Beat` in the next version. It stays last.
    #[cfg(feature = "next")]
    TimedBeat {
        uptime: tidewell_model::Millis,
        tidings: Tidings,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToForeman {
    Order(ShardId, Order),
    /// Asks for the store's `Holdings`.
    Survey,
    TakeOver(Bequest),
    /// The stores that a roll call still waits for.
    Absent(Vec<NodeId>),
    Census(Box<Census>),
    /// The operator's word holds only for the start that was surveyed.
    Resume {
        boot: BootId,
        without: Vec<NodeId>,
    },
    /// The same, once the fences for it are saved.
    DoWithout {
        boot: BootId,
        without: Vec<NodeId>,
    },
    /// The fences with this stamp are saved, so their takeovers may be.
    Fenced(u64),
    /// Each hash in the range of the store's copy has a leader.
    Superseded(ShardId),
    /// The map has given a shard up, and names this store as its only member.
    Inherit {
        route: Route,
        lost: Vec<NodeId>,
    },
    /// The same, once the fences for it are saved.
    BeginAgain(Route),
    /// From version 7: a `Survey` that asks for [`Holding::proposals`] too.
    SurveyProposals,
}

/// What one survivor is to take over.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Bequest {
    pub group: ShardId,
    /// Of the heir's copy, when it was surveyed.
    pub generation: u64,
    pub survivors: Vec<NodeId>,
    /// If the copy is from before some splits, the shards that are to go on from its rows.
    pub parts: Vec<(ShardId, HashRange)>,
    /// The stores that have answered the survey, unless it has parts.
    pub running: Vec<NodeId>,
    /// The nodes that the operator has named.
    pub lost: Vec<NodeId>,
}

/// A state for a group to reach. It may be given any number of times, to any leader of the group.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Order {
    /// A shard begins at each of these hashes.
    Split(Vec<SpaceHash>),
    Place {
        members: Vec<NodeId>,
        leader: NodeId,
    },
    Lead(NodeId),
}

impl Order {
    /// `None` unless it changes them.
    pub fn members(&self) -> Option<&[NodeId]> {
        if let Self::Place { members, .. } = self { Some(members) } else { None }
    }

    pub fn is_fulfilled(&self, route: &Route) -> bool {
        match self {
            Self::Split(points) => !points.iter().any(|&at| divides(route, at)),
            Self::Place { members, leader } => {
                route.leader == Some(*leader)
                    && route.replicas.len() == members.len()
                    && members.iter().all(|member| route.replicas.contains(member))
            }
            Self::Lead(leader) => route.leader == Some(*leader),
        }
    }
}

/// A new shard is named by its first hash, which no other shard ever begins at. So its id needs no
/// counter that could be lost, and a split that is ordered twice is the same split. The lowest ids
/// belong to the control group and the first shards.
const FIRST_SPLIT_ID: ShardId = 1 << 20;

/// Whether the shard can be split so that a new one begins at the hash.
pub(crate) fn divides(route: &Route, at: SpaceHash) -> bool {
    at >= FIRST_SPLIT_ID && at > route.range.first && at <= route.range.last
}

/// What a node is doing, as it reports it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activity {
    /// Orders the processes that have run as one store. An executor's is 0.
    pub start_number: u64,
    /// A store's free disk beyond its reserve, in bytes, if that is known.
    pub room: Option<u64>,
    /// The copies of shards that a store holds.
    pub copies: u64,
    /// The leases that an executor holds, or the spaces in the shards that a store leads.
    pub spaces: u64,
    /// The spaces that it runs.
    pub leases: u64,
    /// The groups that a store leads, the control group among them.
    pub led: Vec<ShardReport>,
    /// The silent voters that keep a store's copies out of groups without a leader.
    pub awaited: BTreeSet<NodeId>,
    /// It is handing its work over, and wants no more.
    pub stopping: bool,
    /// The thousandths of the last second in which its cores were busy, whoever used them, unless at a low priority.
    pub busy: u16,
    /// How many shards a store is willing to lead, if there is a limit. See [`Self::appetite`].
    pub most_leads: Option<u64>,
    /// The ids of the cluster's secrets that open it, its own first.
    pub secrets: Vec<Text>,
    /// For each shard that it leads and has opened, the spaces whose secrets are not under just those.
    pub spaces_to_reencrypt: BTreeMap<ShardId, u64>,
    /// Sent apart from the rest.
    #[serde(skip)]
    pub remarks: Remarks,
}

/// What version 6 adds to an [`Activity`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Remarks {
    /// What its clock shows.
    pub wall: UnixMs,
    /// The thousandths of the last second in which its cores ran this process.
    pub own_busy: u16,
    /// Those that it may run on.
    pub cores: u16,
    /// A store's writes have lately waited for its disk.
    pub stalls: bool,
    /// The peers that it reaches only through a third node.
    pub cut_links: Vec<NodeId>,
    /// The thousandths of its cores' time that a store could still give to more work, going by its queues.
    pub slack: u16,
    /// The size of a store's disk.
    pub disk_bytes: u64,
    /// For how many milliseconds events and small calls have lately waited in a store's queues, where that counts as slow.
    pub strain: u16,
    /// The thousandths of its cores' time that their host has withheld, over some seconds.
    pub stolen: u16,
}

/// Whether a store could lead more, as its queues tell.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub enum Appetite {
    #[default]
    Willing,
    /// It has just been slow.
    Sated,
    /// Its queues have been waiting for seconds, so it should lead less.
    Overloaded,
}

impl Activity {
    fn leads(&self) -> u64 {
        self.led.iter().filter(|it| it.route.shard != CONTROL_GROUP).count() as u64
    }

    /// With the shares of its cores' time that anyone has used, and that this process has.
    pub fn with_cores(mut self, cores: u16, busy: f32, own: f32) -> Self {
        self.remarks.cores = cores;
        (self.busy, self.remarks.own_busy) = ((1e3 * busy) as u16, (1e3 * own) as u16);
        self
    }

    pub fn with_appetite(self, appetite: Appetite) -> Self {
        let most_leads = match appetite {
            Appetite::Willing => None,
            Appetite::Sated => Some(self.leads()),
            Appetite::Overloaded => Some(self.leads().saturating_sub(1)),
        };
        Self { most_leads, ..self }
    }

    pub fn appetite(&self) -> Appetite {
        match self.most_leads.map(|most| most.cmp(&self.leads())) {
            None | Some(Ordering::Greater) => Appetite::Willing,
            Some(Ordering::Equal) => Appetite::Sated,
            Some(Ordering::Less) => Appetite::Overloaded,
        }
    }

    /// That of a node's store, if it has one, and of its executor.
    pub fn of_node(store: Option<Self>, leases: u64, is_stopping: bool) -> Self {
        Self { leases, ..store.unwrap_or(Self { spaces: leases, stopping: is_stopping, ..Self::default() }) }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardReport {
    pub route: Route,
    /// The voters that have recovered and follow closely, the leader among them.
    pub caught_up: Vec<NodeId>,
    pub learners: Vec<NodeId>,
    /// The members that have been silent, or stuck behind, for long enough to be replaced.
    pub lost: Vec<NodeId>,
    /// Its foreman is working on an order.
    pub has_order: bool,
    pub bytes: u64,
    pub spaces: u64,
    /// Requests a second.
    pub load: u64,
    /// Where a split would halve the load, if more than one space has any.
    pub split_at: Option<SpaceHash>,
}

impl ShardReport {
    /// A group whose members have all caught up, and that holds nothing.
    pub fn new(route: Route) -> Self {
        Self {
            caught_up: route.replicas.clone(),
            route,
            learners: Vec::new(),
            lost: Vec::new(),
            has_order: false,
            bytes: 0,
            spaces: 0,
            load: 0,
            split_at: None,
        }
    }
}

/// A store's copy of a group, with rows that could be used.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Holding {
    pub route: Route,
    pub voters: Vec<NodeId>,
    /// The latest generation, and its members, that the copy has heard of. After a restore, no map may have it any more.
    pub rumour: (u64, Vec<NodeId>),
    pub leads: bool,
    pub is_recovering: bool,
    /// It is of the control group, and waits for these stores to answer its roll call.
    pub absent: Vec<NodeId>,
    /// The silent voters that keep it out of a group without a leader, if it is a voter itself.
    pub awaited: Vec<NodeId>,
    /// It has not started empty, and is not known to have forgotten anything.
    pub seems_sound: bool,
    pub boot: BootId,
    /// `None` if the store was not asked for them.
    #[serde(skip)]
    pub proposals: Option<Proposals>,
}

/// The generation and the voters of each layout that a copy has logged, and not applied.
pub type Proposals = Vec<(u64, Vec<NodeId>)>;

pub(crate) fn decode<'a, T: Deserialize<'a>>(from: NodeId, bytes: &'a [u8]) -> Option<T> {
    wire::understood(from, wire::whole(bytes))
}

macro_rules! into_message {
    ($($name:ident),*) => {$(
        impl From<$name> for Message {
            fn from(message: $name) -> Self {
                let bytes = postcard::to_stdvec(&message).expect("messages encode into memory");
                Self::Cluster(ClusterMessage::$name(bytes.into()))
            }
        }
    )*};
}

into_message!(ToMember, ToController, ToForeman);
