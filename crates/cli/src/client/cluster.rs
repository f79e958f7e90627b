//! The answer to `GET /v1/cluster`.

use serde::Deserialize;
use tidewell_model::cluster::Role;
use tidewell_model::version::{Version, Versions};

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Cluster {
    pub id: Option<String>,
    pub version: Version,
    pub nodes: Vec<Node>,
    pub under_replicated: u64,
}

#[derive(Deserialize)]
pub struct Node {
    pub name: String,
    pub role: Role,
    pub machine: String,
    pub url: String,
    pub up: bool,
    pub liveness: String,
    pub release: Option<String>,
    pub versions: Option<Versions>,
    pub draining: bool,
    pub awaited: bool,
    pub shards: u64,
    pub leads: u64,
    pub spaces: u64,
    /// Absent from a node of the release before.
    #[serde(default, rename = "cutLinks")]
    pub cut_links: Vec<String>,
}
