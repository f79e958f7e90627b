//! Nodes, and the map of shards that the control group keeps and every node caches.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use crate::routing::Route;
use crate::{Name, NodeId, ShardId, Text};

/// The Raft group that holds the map.
pub const CONTROL_GROUP: ShardId = 0;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    Store,
    Executor,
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

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterMap {
    /// Rises with every change.
    pub version: u64,
    pub nodes: BTreeMap<NodeId, NodeInfo>,
    pub shards: BTreeMap<ShardId, Route>,
    /// The control group's members.
    pub control: Vec<NodeId>,
}

/// The cluster as the control group last heard of it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct ClusterStatus {
    pub nodes: Vec<NodeStatus>,
    pub shards: u64,
    /// Groups without three caught-up copies: shards, and the control group.
    pub under_replicated: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct NodeStatus {
    pub info: NodeInfo,
    pub up: bool,
    /// The copies of shards that it holds.
    pub shards: u64,
    /// The leases that an executor holds; the spaces in the shards that a store leads.
    pub spaces: u64,
}

/// Membership and placement, in the control crate's own encoding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ClusterMessage {
    /// For the part of every node that keeps it in the cluster.
    ToMember(bytes::Bytes),
    /// For the leader of the control group.
    ToController(bytes::Bytes),
}
