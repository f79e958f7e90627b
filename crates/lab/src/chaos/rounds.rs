//! Rounds of restarts, as the manual has an operator do them. The client's nodes are the cluster's, in their order.

use std::fs;

use anyhow::Result;
use serde_json::Value;
use tidewell_gateway::{Claims, TokenKey};

use super::until;
use super::users::EXPIRES_AT_S;
use crate::client::{Client, Request};
use crate::local::LocalCluster;

pub async fn restart_each(client: &Client, cluster: &mut LocalCluster) -> Result<()> {
    for (index, node) in cluster.nodes.clone().into_iter().enumerate() {
        until("three copies of all shards", async || Ok(client.cluster().await?.under_replicated == 0))
            .await?;
        cluster.stop(&node.name)?;
        cluster.restart(&node.name)?;
        let is_ready =
            async || Ok(client.send(index, &Request::get("/readyz")).await.is_ok_and(|it| it.status == 200));
        until("a node to be ready", is_ready).await?;
    }
    Ok(())
}

/// Leaves the former secret in the cluster's file `former-secret`, and the client with a token of the new one.
pub async fn change_secret(client: &Client, cluster: &mut LocalCluster) -> Result<()> {
    let (file, former) = (cluster.dir.join("secret"), cluster.dir.join("former-secret"));
    let secret = format!("{:032x}", rand::random::<u128>());
    fs::rename(&file, &former)?;
    fs::write(&file, &secret)?;
    let accept = format!("--accept-secret-file={}", former.display());
    cluster.nodes.iter_mut().for_each(|node| node.command.push(accept.clone()));
    restart_each(client, cluster).await?;
    await_secret_state(client, "both").await?;

    cluster.token = TokenKey::from_cluster_secret(secret.as_bytes()).sign(&Claims::admin(EXPIRES_AT_S));
    client.replace_token(&cluster.token)?;
    cluster.nodes.iter_mut().for_each(|node| node.command.retain(|word| *word != accept));
    restart_each(client, cluster).await?;
    await_secret_state(client, "one").await
}

pub async fn await_secret_state(client: &Client, state: &str) -> Result<()> {
    let status = Request::get("/v1/cluster");
    let is_reached = async || Ok(client.call::<Value>(&status).await?["secret"]["state"] == state);
    until(&format!("the secret's state to be {state:?}"), is_reached).await
}
