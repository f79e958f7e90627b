//! A recovery that is asked of a store whose copies and map are old.

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tidewell_lab::chaos::until;
use tidewell_lab::client::{Method, Request};
use tidewell_lab::local::{LocalCluster, Role};

use crate::fenced::{put, recover};
use crate::{client_of, start};

const LOST: [&str; 2] = ["node-2", "node-3"];

fn spaces() -> impl Iterator<Item = String> {
    (0..24).map(|number| format!("space-{number}"))
}

/// Leaves `node-1` with old copies, and `node-4` with the only new ones.
async fn lose_all_but_the_fourth(stores: usize) -> Result<LocalCluster> {
    let mut cluster = start(stores, &[]).await?;
    cluster.kill("node-1")?;
    if stores == 3 {
        cluster.add(Role::Both)?;
    }
    let client = client_of(&cluster, "node-4")?;
    for space in spaces() {
        let has_moved = async || Ok(!client.status(&space).await?.replicas.contains(&"node-1".into()));
        until("the copies to move", has_moved).await?;
    }
    until("the repair", async || Ok(client.cluster().await?.is_settled())).await?;
    // Each commit then needs `node-4`.
    cluster.kill(LOST[0])?;
    for space in spaces() {
        put(&client, &space, "new").await?;
    }
    cluster.kill(LOST[1])?;
    Ok(cluster)
}

async fn start_the_first(cluster: &mut LocalCluster) -> Result<()> {
    cluster.restart("node-1")?;
    let client = client_of(cluster, "node-1")?;
    until("it to miss the others", async || Ok(client.send(0, &Request::get("/v1/cluster")).await.is_ok()))
        .await
}

async fn recover_everything(cluster: &LocalCluster) -> Result<()> {
    let client = client_of(cluster, "node-1")?;
    recover(&client, &LOST).await?;
    for space in spaces() {
        ensure!(client.get(&space, "note").await? == "new");
    }
    cluster.check_health()
}

#[tokio::test]
async fn a_recovery_finds_a_survivor_that_the_asked_store_has_never_heard_of() -> Result<()> {
    let mut cluster = lose_all_but_the_fourth(3).await?;
    start_the_first(&mut cluster).await?;
    recover_everything(&cluster).await
}

#[tokio::test]
async fn a_recovery_takes_nothing_over_while_an_unnamed_store_is_silent() -> Result<()> {
    let mut cluster = lose_all_but_the_fourth(4).await?;
    cluster.pause("node-4");
    start_the_first(&mut cluster).await?;
    let request = Request::new(Method::POST, "/v1/cluster/recover")
        .json(&json!({ "lost": LOST, "acceptDataLoss": true }));
    let answer = client_of(&cluster, "node-1")?.call::<Value>(&request).await?;
    let groups = answer["groups"].as_array().unwrap();
    ensure!(!groups.is_empty() && groups.iter().all(|it| it["silent"] == json!(["node-4"])), "{answer}");
    ensure!(answer["fenced"] == json!([]), "{answer}");
    cluster.resume("node-4");
    recover_everything(&cluster).await
}
