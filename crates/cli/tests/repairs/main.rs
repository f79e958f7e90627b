//! Real stores lose files, move to other addresses and meet their doubles, and come back whole.

mod doubles;
mod fenced;
mod given_up;
mod lost_files;
mod moves;
mod old_disks;
mod readiness;
mod seeds;
mod stale_survivor;
mod status;
mod undone_recovery;

use std::fs;

use anyhow::{Context, Result};
use serde_json::json;
use tidewell_lab::chaos::until;
use tidewell_lab::client::{Client, Method, Request};
use tidewell_lab::local::{LocalCluster, Node, Options};

/// With the document `note` in the space `shop`.
async fn start(stores: usize, more_flags: &[&str]) -> Result<LocalCluster> {
    let flags =
        ["--threads", "1", "--memory", "256MiB"].iter().chain(more_flags).map(|&it| it.into()).collect();
    let binary = Some(env!("CARGO_BIN_EXE_tidewell").into());
    let cluster = LocalCluster::start(Options { binary, flags, stores, ..Options::default() })?;
    let put = Request::doc(Method::PUT, "shop", "note").json(&json!("kept"));
    client_of(&cluster, "node-1")?.send_retrying(&put).await?.success()?;
    Ok(cluster)
}

fn client_of(cluster: &LocalCluster, node: &str) -> Result<Client> {
    Client::new(&[&cluster.node(node).url], &cluster.token)
}

fn node_mut<'a>(cluster: &'a mut LocalCluster, name: &str) -> Result<&'a mut Node> {
    cluster.nodes.iter_mut().find(|node| node.name == name).with_context(|| format!("no {name}"))
}

fn flag<'a>(node: &'a mut Node, name: &str) -> Result<&'a mut String> {
    let at = node.command.iter().position(|word| word == name).with_context(|| format!("no {name}"))?;
    Ok(&mut node.command[at + 1])
}

fn set_seed(node: &mut Node, address: &str) {
    while let Some(at) = node.command.iter().position(|word| word == "--seed") {
        node.command.drain(at..at + 2);
    }
    node.command.extend(["--seed".into(), address.into()]);
}

/// Takes effect at its next start, with two ports from `port` on.
fn relocate(node: &mut Node, port: u16) -> Result<()> {
    node.url = format!("http://127.0.0.1:{port}");
    *flag(node, "--http")? = format!("127.0.0.1:{port}");
    *flag(node, "--listen")? = format!("127.0.0.1:{}", port + 1);
    Ok(())
}

async fn await_ready(cluster: &LocalCluster, node: &str) -> Result<()> {
    let client = client_of(cluster, node)?;
    let is_ready =
        async || Ok(client.send(0, &Request::get("/readyz")).await.is_ok_and(|it| it.status == 200));
    until(&format!("{node} to be ready"), is_ready).await.with_context(|| cluster.logs())
}

/// Returns all that it has logged.
async fn await_exit(cluster: &mut LocalCluster, node: &str) -> Result<String> {
    until(&format!("{node} to stop"), async || Ok(!cluster.is_running(node))).await?;
    cluster.kill(node)?;
    Ok(fs::read_to_string(cluster.log_path(node))?)
}
