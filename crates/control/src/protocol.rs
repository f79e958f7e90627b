//! What members and the controller say to each other.

use serde::{Deserialize, Serialize};
use tidewell_model::cluster::{ClusterMessage, ClusterStatus, NodeInfo};
use tidewell_model::routing::Route;
use tidewell_model::{Message, Millis, NodeId};

use crate::atlas::Delta;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToMember {
    /// From a node without a map to each of its seeds.
    Hello,
    /// The seed, and its whole map if it has one.
    Welcome {
        info: NodeInfo,
        map: Option<Delta>,
    },
    /// The controller's answer to a report.
    Heard {
        news: Option<Delta>,
        report_after: Millis,
    },
    /// The controller will not have this node.
    Denied(String),
    /// The receiver asked a node that does not lead the control group.
    AskInstead(Option<NodeId>),
    Status {
        question: u64,
        status: ClusterStatus,
    },
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum ToController {
    Report { info: NodeInfo, map_version: u64, activity: Activity },
    AskStatus { question: u64 },
}

/// What a node is doing, as it reports it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Activity {
    /// The copies of shards that a store holds.
    pub copies: u64,
    /// The leases that an executor holds, or the spaces in the shards that a store leads.
    pub spaces: u64,
    /// The groups that a store leads, the control group among them.
    pub led: Vec<ShardReport>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ShardReport {
    pub route: Route,
    /// The voters that have recovered and follow closely, the leader among them.
    pub caught_up: Vec<NodeId>,
}

fn encode(message: &impl Serialize) -> bytes::Bytes {
    postcard::to_stdvec(message).expect("messages encode into memory").into()
}

impl From<ToMember> for Message {
    fn from(message: ToMember) -> Self {
        Self::Cluster(ClusterMessage::ToMember(encode(&message)))
    }
}

impl From<ToController> for Message {
    fn from(message: ToController) -> Self {
        Self::Cluster(ClusterMessage::ToController(encode(&message)))
    }
}
