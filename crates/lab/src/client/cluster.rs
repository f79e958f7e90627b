//! The operator's calls.

use anyhow::Result;
use serde::Deserialize;
use tidewell_model::cluster::Role;

use super::{Client, Method, Request};

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ClusterView {
    pub nodes: Vec<NodeView>,
    pub shards: u64,
    pub under_replicated: u64,
    pub changing: u64,
}

#[derive(Clone, Debug, Deserialize)]
pub struct NodeView {
    pub name: String,
    pub role: Role,
    pub machine: String,
    pub up: bool,
    pub shards: u64,
    pub leads: u64,
    pub spaces: u64,
    pub control: bool,
}

impl ClusterView {
    /// Every group has its copies, and nothing is being split or moved.
    pub fn is_settled(&self) -> bool {
        self.under_replicated == 0 && self.changing == 0
    }

    pub fn running(&self, role: Role) -> impl Iterator<Item = &NodeView> + Clone {
        self.nodes.iter().filter(move |node| node.up && node.role == role)
    }
}

impl Client {
    pub async fn cluster(&self) -> Result<ClusterView> {
        self.call(&Request::get("/v1/cluster")).await
    }

    /// Starts to drain the node, if that has not begun. True once it is retired.
    pub async fn retire(&self, node: &str) -> Result<bool> {
        let request = Request::new(Method::DELETE, format!("/v1/cluster/nodes/{node}"));
        Ok(self.call::<serde_json::Value>(&request).await?["status"] == "retired")
    }
}
