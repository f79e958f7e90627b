//! Change feeds.

use std::time::Duration;

use serde::Deserialize;
use serde_json::{Value, json};
use tidewell_model::{Seq, Tenant, Text};

use super::{Client, Method, Request};

#[derive(Debug, Deserialize)]
pub struct ChangePage<V = Value> {
    pub changes: Vec<Change<V>>,
    pub next: String,
    pub more: bool,
}

#[derive(Debug, Deserialize)]
pub struct Change<V = Value> {
    /// Empty in a reset of all.
    #[serde(default)]
    pub space: Text,
    #[serde(default)]
    pub tenant: Tenant,
    #[serde(default)]
    pub seq: Seq,
    /// Empty in any reset.
    #[serde(default)]
    pub id: Text,
    /// `None` for a deletion, and for `null`.
    pub value: Option<V>,
    #[serde(default)]
    pub state: bool,
    #[serde(default)]
    pub reset: bool,
}

impl Request {
    /// `query` may add `part` and `bytes`.
    pub fn changes(feed: &str, after: &str, wait: Duration, query: &str) -> Self {
        Self::get(format!("/v1/feeds/{feed}/changes?after={after}&wait={}&{query}", wait.as_secs_f32()))
    }
}

impl Client {
    pub async fn add_change_feed(&self, name: &str, prefix: &str, keep: Duration) -> anyhow::Result<()> {
        let body = json!({ "prefix": prefix, "keepMs": keep.as_millis() as u64 });
        self.call::<Value>(&Request::new(Method::PUT, format!("/v1/feeds/{name}")).json(&body))
            .await
            .map(drop)
    }

    pub async fn remove_change_feed(&self, name: &str) -> anyhow::Result<()> {
        self.call::<Value>(&Request::new(Method::DELETE, format!("/v1/feeds/{name}"))).await.map(drop)
    }
}
