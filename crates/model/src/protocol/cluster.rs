//! Nodes, and the map of shards that the control group keeps and every node caches.

use std::fmt;
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use crate::routing::Route;
use crate::settings::Settings;
use crate::time::{Bounds, Moment};
use crate::version::{Build, Version};
use crate::{Name, NodeId, ShardId, Text};

/// The Raft group that holds the map.
pub const CONTROL_GROUP: ShardId = 0;

/// Tells clusters apart that have the same secret and the same names for their nodes.
///
/// A cluster that is older than ids has the default one, 0, until its control group draws an even one. New clusters
/// have odd ones, so a node that has yet to learn its old cluster's id is never taken for one of theirs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterId(u64);

impl ClusterId {
    pub fn of_a_new_cluster(random: u64) -> Self {
        Self(random | 1)
    }

    pub fn of_an_old_cluster(random: u64) -> Self {
        Self((random & !1).max(2))
    }

    pub fn agrees_with(self, other: Self) -> bool {
        let (low, high) = (self.0.min(other.0), self.0.max(other.0));
        low == high || low == 0 && high.is_multiple_of(2)
    }
}

impl fmt::Display for ClusterId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Store,
    Executor,
    /// A store and an executor in one process.
    Both,
}

impl Role {
    pub fn stores(self) -> bool {
        self != Self::Executor
    }

    pub fn executes(self) -> bool {
        self != Self::Store
    }

    pub fn includes(self, other: Self) -> bool {
        self == other || self == Self::Both
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::Store => "store",
            Self::Executor => "executor",
            Self::Both => "both",
        }
    }
}

/// What a node says about itself.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeInfo {
    pub name: Name,
    pub role: Role,
    pub machine: Text,
    pub zone: Option<Text>,
    /// `host:port`, for other nodes.
    pub address: Text,
    /// For clients.
    pub url: Text,
}

impl NodeInfo {
    pub fn id(&self) -> NodeId {
        NodeId::of(&self.name)
    }
}

/// What is new in the map. A node's parts are told only this, so their work follows the changes and
/// not the size of the cluster. The first that a process sees holds the whole map.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MapChange {
    pub nodes: Vec<NodeInfo>,
    pub retired: Vec<NodeId>,
    pub routes: Vec<Route>,
    /// The routes are all that there are, and hold although later ones may be known: a restore may have lost those.
    pub replaces_routes: bool,
    /// The control group's members.
    pub control: Option<Vec<NodeId>>,
    /// That of the members in `control`, or 0 if it has yet to be reported.
    pub control_generation: u64,
    /// With this change, the map is on this store's disk and holds all that was committed before the
    /// process started.
    pub is_current_and_saved: bool,
    /// This is a new cluster's first map, so its founders create their copies of the first groups.
    pub is_genesis: bool,
    /// From this change on, what that version has may be sent and stored.
    pub cluster_version: Option<Version>,
    /// Its size, among all stores. From version 6.
    pub smallest_disk: Option<u64>,
    pub settings: Option<Arc<Settings>>,
    /// All stores that an operator has ever named as lost.
    pub named_as_lost: Option<Vec<NodeId>>,
}

impl MapChange {
    /// The members of the groups that `node` is in.
    pub fn mates_of(&self, node: NodeId) -> impl Iterator<Item = NodeId> {
        let groups = self.routes.iter().map(|route| &route.replicas).chain(&self.control);
        groups.filter(move |members| members.contains(&node)).flatten().copied()
    }
}

/// The cluster as the control group last heard of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStatus {
    /// `None` until the control group has had its first report.
    pub id: Option<ClusterId>,
    pub version: Version,
    pub nodes: Vec<NodeStatus>,
    pub shards: u64,
    /// Groups that are not known to have three caught-up copies: shards, and the control group.
    pub under_replicated: u64,
    /// Those among them that are not known to lack one either.
    pub unreported: u64,
    /// Groups that are being split or moved, or are about to be.
    pub changing: u64,
    /// Spaces whose secrets are not under just the keys of their leader. `None` while a shard is not reported.
    pub spaces_to_reencrypt: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Liveness {
    Up,
    /// Another node has pinged it in vain.
    Down,
    /// The controller has no recent word of it, either way.
    Unknown,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub info: NodeInfo,
    pub liveness: Liveness,
    /// As it last told this controller.
    pub build: Option<Build>,
    /// It is being emptied, and will then be retired.
    pub draining: bool,
    /// Restarted copies wait for its answer, and their shards with them.
    pub awaited: bool,
    /// It is a member of the control group.
    pub control: bool,
    /// The copies of shards that it holds.
    pub shards: u64,
    /// The shards that it leads.
    pub leads: u64,
    /// The leases that an executor holds; the spaces in the shards that a store leads.
    pub spaces: u64,
    /// The ids of the cluster's secrets that open it, its own first. None without a recent report.
    pub secrets: Vec<Text>,
    /// The peers that it reaches only through a third node. From version 6, and sent apart from the rest.
    #[serde(skip)]
    pub cut_links: Vec<NodeId>,
}

/// What an operator asks of the cluster. Asking again does no harm.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Question {
    Status,
    /// Founds the cluster, if every seed is empty.
    Found,
    /// Drains the node, and then takes it off the map.
    Retire(Name),
    /// Finds the groups that cannot go on without the lost stores, and may have survivors take them over.
    Recover {
        lost: Vec<Name>,
        accepts_loss: bool,
        /// That of the dry run which it was planned from. Like the next two, it never leaves the node that is asked.
        #[serde(skip)]
        revision: Option<u64>,
    },
    /// Finds the groups that wait for these stores after a restart, and may have them go on.
    Resume {
        without: Vec<Name>,
        /// The operator says that no other store's disk was restored.
        is_attested: bool,
        #[serde(skip)]
        revision: Option<u64>,
    },
    /// Finds those of the shards that have no copy left, and may have them begin again empty.
    GiveUp {
        shards: Vec<ShardId>,
        lost: Vec<Name>,
        accepts_loss: bool,
        #[serde(skip)]
        revision: Option<u64>,
    },
    /// Raises the cluster's version to the newest that all nodes support. It goes on only while it is repeated.
    Finalize,
    /// From version 6. So many records: those that follow `after`, or else the newest.
    History {
        after: Option<u64>,
        limit: u64,
    },
    /// From version 6. Gives the settings, which a proposal replaces first if it has their revision.
    Settings(Option<Settings>),
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Answer {
    Status(ClusterStatus),
    Founded,
    Draining,
    Retired,
    Stranded {
        groups: Vec<Stranded>,
        /// The stores that the survivors fence as they go on.
        fenced: Vec<Name>,
        /// It differs in any later outage, once these groups have gone on.
        #[serde(skip)]
        revision: u64,
    },
    /// It is done once no node is awaited.
    Finalizing {
        version: Version,
        awaited: Vec<Name>,
    },
    History(crate::cluster_history::Page),
    Settings(Arc<Settings>),
}

/// A group that has no leader and lacks some of its copies.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stranded {
    pub group: ShardId,
    /// The running stores with a usable copy.
    pub survivors: Vec<Name>,
    /// Members that neither answer nor were named as lost. While there are any, nothing is done.
    pub silent: Vec<Name>,
}

/// Membership and placement, in the control crate's own encoding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClusterMessage {
    /// For the part of every node that keeps it in the cluster.
    ToMember(bytes::Bytes),
    /// For the leader of the control group.
    ToController(bytes::Bytes),
    /// For the part of a store that carries out the controller's orders.
    ToForeman(bytes::Bytes),
}

/// How nodes compare their machines' wall clocks.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum TimeMessage {
    /// `is_return` if it was prompted by the receiver, which then does not ask back.
    Question {
        asked: Moment,
        is_return: bool,
    },
    Answer(Box<TimeAnswer>),
    /// The sender's clock has jumped.
    Jump,
}

/// All of its times are those of the moment at which it was `given`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct TimeAnswer {
    pub asked: Moment,
    pub given: Moment,
    /// Of the sender's own clock too.
    pub sightings: Vec<Sighting>,
    /// The time on which the sender last saw clocks agree, carried forward.
    pub agreed: Option<crate::UnixMs>,
    pub floor: Option<Floor>,
}

/// What a store's clock has shown, by the monotonic clock of the node that knows it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Sighting {
    pub store: NodeId,
    /// It was read no earlier than this.
    pub after: crate::Millis,
    pub clock: Bounds,
}

/// A time that has surely come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Floor {
    pub time: crate::UnixMs,
    /// It may be far behind, since machines were off or clocks disagree.
    pub has_gap: bool,
}
