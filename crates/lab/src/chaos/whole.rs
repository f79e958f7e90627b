//! Waiting until a cluster can lose a store again.
//!
//! A copy that has started needs all the others to catch up. Until it has, one more fault stops its shard.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use tokio::time::Instant;

use super::until;
use crate::client::{Client, ClusterView, Request};

/// The cluster's status is made of reports, which may be this old.
const REPORT_AGE: Duration = Duration::from_secs(3);

/// Waits until each of the client's nodes is ready and every shard has three caught-up copies.
pub async fn wait_until_whole(client: &Client, mut check: impl FnMut() -> Result<()>) -> Result<()> {
    let (mut last_doubt, mut doubted_at) = (String::new(), Instant::now());
    let whole = until("three caught-up copies of every shard", async || {
        check()?;
        if let Err(doubt) = ask_if_whole(client).await {
            (last_doubt, doubted_at) = (format!("{doubt:#}"), Instant::now());
        }
        Ok(doubted_at.elapsed() > REPORT_AGE)
    });
    whole.await.with_context(|| format!("last seen: {last_doubt}"))
}

async fn ask_if_whole(client: &Client) -> Result<()> {
    for node in 0..client.node_count() {
        let ready = async { client.send(node, &Request::get("/readyz")).await?.success() };
        ready.await.with_context(|| format!("node {node} is not ready"))?;
    }
    let view: ClusterView = client.send(client.next_node(), &Request::get("/v1/cluster")).await?.json()?;
    ensure!(view.under_replicated == 0, "{view:?}");
    Ok(())
}
