//! The faults that a cluster started with `--allow-faults` does to itself when it is asked.

use anyhow::Result;
use serde_json::{Value, json};

use super::faults::LoadMode;
use crate::client::{Client, Method, Request};

pub async fn evict(client: &Client, space: &str) -> Result<()> {
    inject(client, &json!({ "kind": "evict", "space": space })).await
}

pub async fn disturb_loads(client: &Client, space: &str, prefix: &str, mode: LoadMode) -> Result<()> {
    let mut fault = match mode {
        LoadMode::Delay { ms } => json!({ "mode": "delay", "ms": ms }),
        LoadMode::Flaky { ms } => json!({ "mode": "flaky", "ms": ms }),
        LoadMode::Fail => json!({ "mode": "fail" }),
    };
    (fault["kind"], fault["space"], fault["prefix"]) = ("load".into(), space.into(), prefix.into());
    inject(client, &fault).await
}

pub async fn end_load_faults(client: &Client) -> Result<()> {
    client.send_retrying(&Request::new(Method::DELETE, "/v1/faults")).await?.success().map(drop)
}

async fn inject(client: &Client, fault: &Value) -> Result<()> {
    client.send_retrying(&Request::new(Method::POST, "/v1/faults").json(fault)).await?.success().map(drop)
}
