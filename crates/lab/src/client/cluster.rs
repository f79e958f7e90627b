//! The operator's calls.

use std::time::Duration;

use anyhow::Result;
use serde::Deserialize;
use tidewell_model::cluster::{Liveness, Role};

use super::{Client, Method, Request};

const FOUNDING_POLL: Duration = Duration::from_millis(100);

#[derive(Clone, Debug, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct ClusterView {
    pub id: Option<String>,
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
    /// `None` from a version that does not tell.
    pub liveness: Option<Liveness>,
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
        self.nodes.iter().filter(move |node| node.up && node.role.includes(role))
    }
}

impl Client {
    /// Asks one node after another to found the cluster, until its control group answers. A founder may lose its
    /// disk before any other has heard, so one success is not enough.
    pub async fn found(&self) {
        let (init, status) = (Request::new(Method::POST, "/v1/cluster/init"), Request::get("/v1/cluster"));
        for node in (0..self.node_count()).cycle() {
            let is_founded = self.send(node, &init).await.is_ok_and(|reply| !reply.is_retryable());
            if is_founded && self.send(node, &status).await.is_ok_and(|reply| reply.status == 200) {
                return;
            }
            tokio::time::sleep(FOUNDING_POLL).await;
        }
    }

    pub async fn cluster(&self) -> Result<ClusterView> {
        self.call(&Request::get("/v1/cluster")).await
    }

    pub async fn metrics_page(&self, node: usize) -> Option<String> {
        String::from_utf8(self.send(node, &Request::get("/metrics")).await.ok()?.success().ok()?.body.into())
            .ok()
    }

    /// The values of one node's metrics that have no labels. `None` unless it gives them all.
    pub async fn metrics<const N: usize>(&self, node: usize, names: [&str; N]) -> Option<[u64; N]> {
        let page = self.metrics_page(node).await?;
        let rows = page.lines().filter_map(|line| line.split_once(' '));
        let value = |name| rows.clone().find(|row| row.0 == name)?.1.parse().ok();
        names.into_iter().map(value).collect::<Option<Vec<u64>>>()?.try_into().ok()
    }

    /// Starts to drain the node, if that has not begun. True once it is retired.
    pub async fn retire(&self, node: &str) -> Result<bool> {
        let request = Request::new(Method::DELETE, format!("/v1/cluster/nodes/{node}"));
        Ok(self.call::<serde_json::Value>(&request).await?["status"] == "retired")
    }
}
