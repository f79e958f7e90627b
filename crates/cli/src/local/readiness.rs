//! Waiting for a cluster that has just been started.

use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use tidewell_model::cluster::Role;
use ureq::http::Method;

use super::cluster_file::{ClusterFile, Node};
use super::processes::Processes;
use crate::client::cluster::Cluster;
use crate::client::{Client, Reply, Request};
use crate::output;

const START_TIMEOUT: Duration = Duration::from_secs(300);
const COPIES: usize = 3;
const COPIES_TIMEOUT: Duration = Duration::from_secs(10);
const START_POLL: Duration = Duration::from_millis(25);

/// Also returns as soon as `stopped` is true.
pub fn wait_until_ready(
    cluster: &ClusterFile,
    processes: &mut Processes,
    stopped: &dyn Fn() -> bool,
) -> Result<()> {
    wait_for_nodes(&cluster.nodes, &cluster.token, processes, stopped)?;
    let client = Client::new(cluster.urls(), &cluster.token)?;
    if cluster.nodes.iter().filter(|node| node.role == Role::Store).count() >= COPIES {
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
        while let Err(cause) = check_ready(&client, node) {
            let ended = processes.take_ended()?;
            if stopped() {
                return Ok(());
            }
            if let Some(ended) = ended {
                bail!("{ended}, which ends with:\n{}", ended.log_tail());
            }
            if Instant::now() >= deadline {
                return Err(cause.context(format!("{} is not ready after {START_TIMEOUT:?}", node.name)));
            }
            sleep(START_POLL);
        }
    }
    Ok(())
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
