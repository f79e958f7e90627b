//! Waiting for a cluster that has just been started.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use ureq::http::Method;

use super::cluster_file::{ClusterFile, Node};
use super::processes::{Ended, Processes};
use crate::client::cluster::Cluster;
use crate::client::{Client, Reply, Request};
use crate::output;

const START_TIMEOUT: Duration = Duration::from_secs(300);
const COPIES: usize = 3;
const COPIES_TIMEOUT: Duration = Duration::from_secs(10);
const START_POLL: Duration = Duration::from_millis(25);

#[derive(Debug, thiserror::Error)]
#[error("{}, which ends with:\n{}", .0, .0.log_tail())]
pub struct EndedEarly(pub Ended);

/// Also returns as soon as `stopped` is true.
pub fn wait_until_ready(
    cluster: &ClusterFile,
    awaits_founding: bool,
    processes: &mut Processes,
    stopped: &dyn Fn() -> bool,
) -> Result<()> {
    let client = Client::new(cluster.urls(), &cluster.token)?;
    if awaits_founding {
        let deadline = Instant::now() + START_TIMEOUT;
        wait_for("the founding is not done", deadline, processes, stopped, || {
            found(&client, &cluster.nodes[0])
        })?;
    }
    wait_for_nodes(&cluster.nodes, &cluster.token, processes, stopped)?;
    if cluster.nodes.iter().filter(|node| node.role.stores()).count() >= COPIES {
        wait_for_copies(&client, &cluster.nodes[0], stopped);
    }
    Ok(())
}

pub fn wait_for_nodes(
    nodes: &[Node],
    token: &str,
    processes: &mut Processes,
    stopped: &dyn Fn() -> bool,
) -> Result<()> {
    let client = Client::new(nodes.iter().map(|node| node.url.clone()).collect(), token)?;
    let progress = output::progress("Starting nodes", Some(nodes.len()));
    let deadline = Instant::now() + START_TIMEOUT;
    for node in progress.wrap_iter(nodes.iter()) {
        let lack = format!("{} is not ready", node.name);
        wait_for(&lack, deadline, processes, stopped, || check_ready(&client, node))?;
    }
    Ok(())
}

fn wait_for(
    lack: &str,
    deadline: Instant,
    processes: &mut Processes,
    stopped: &dyn Fn() -> bool,
    attempt: impl Fn() -> Result<()>,
) -> Result<()> {
    while !stopped()
        && let Err(cause) = attempt()
    {
        if let Some(ended) = processes.take_ended()?.filter(|_| !stopped()) {
            return Err(EndedEarly(ended).into());
        }
        if Instant::now() >= deadline {
            return Err(cause.context(format!("{lack} after {START_TIMEOUT:?}")));
        }
        sleep(START_POLL);
    }
    Ok(())
}

/// A run that was interrupted may have done it already.
fn found(client: &Client, node: &Node) -> Result<()> {
    let reply = client.attempt(&node.url, &Request::new(Method::POST, "/v1/cluster/init"))?;
    if reply.status == 409 { Ok(()) } else { reply.success().map(drop) }
}

/// A cluster is announced once it can lose a node, unless a copy takes long to catch up.
fn wait_for_copies(client: &Client, node: &Node, stopped: &dyn Fn() -> bool) {
    let deadline = Instant::now() + COPIES_TIMEOUT;
    let is_whole = || get(client, node, "/v1/cluster")?.parse().map(|it: Cluster| it.under_replicated == 0);
    while !is_whole().unwrap_or(false) && !stopped() && Instant::now() < deadline {
        sleep(START_POLL);
    }
}

fn check_ready(client: &Client, node: &Node) -> Result<()> {
    get(client, node, "/readyz")?;
    let cluster: Cluster = get(client, node, "/v1/cluster")?.parse()?;
    ensure!(cluster.nodes.iter().any(|seen| seen.name == node.name && seen.up), "it has not joined");
    Ok(())
}

fn get(client: &Client, node: &Node, path: &str) -> Result<Reply> {
    client.attempt(&node.url, &Request::new(Method::GET, path))?.success()
}
