//! `tidewell status`.

use std::collections::BTreeSet;
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Result;
use serde::Deserialize;
use serde_json::json;
use tidewell_model::Name;
use tidewell_model::version::Version;
use ureq::http::Method;

use super::connection::Connection;
use crate::client::cluster::Node;
use crate::client::{Client, Request};
use crate::output;

#[derive(clap::Args)]
pub struct Status {
    /// Show this space in place of the cluster
    #[arg(long, short)]
    space: Option<Name>,
    #[command(flatten)]
    connection: Connection,
}

#[derive(Deserialize)]
struct Cluster {
    id: Option<String>,
    version: Version,
    nodes: Vec<Node>,
    shards: u64,
    groups: u64,
    short: u64,
    unreported: u64,
    changing: u64,
    secret: Secret,
}

#[derive(Deserialize)]
struct Secret {
    message: String,
}

#[derive(Default, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Space {
    seq: u64,
    executor: Option<String>,
    epoch: u64,
    leader: String,
    replicas: Vec<String>,
    pending_events: u64,
    pending_effects: u64,
    oldest_pending_ms: u64,
    stuck: bool,
    unreadable: Option<String>,
    overloaded: bool,
    restoring: bool,
    rollback_noticed_at: Option<u64>,
}

impl Status {
    pub fn run(self) -> Result<()> {
        let path = self.space.as_ref().map_or("/v1/cluster".into(), |space| format!("/v1/spaces/{space}"));
        let client = self.connection.open()?;
        let reply = client.call(&Request::new(Method::GET, path).impatient())?;
        match self.space {
            _ if self.connection.json => output::line(reply.text),
            Some(_) => print_space(reply.parse()?),
            None => print_cluster(&client, reply.parse()?),
        }
    }
}

fn print_cluster(client: &Client, cluster: Cluster) -> Result<()> {
    let head = ["NODE", "ROLE", "MACHINE", "STATE", "SHARDS", "LEADS", "SPACES", "RELEASE", "VERSIONS"]
        .map(String::from);
    let awaited =
        Vec::from_iter(cluster.nodes.iter().filter(|node| node.awaited).map(|node| node.name.clone()));
    let cut_links = describe_cut_links(&cluster.nodes);
    let row =
        |Node {
             name, role, machine, liveness, draining, shards, leads, spaces, release, versions, ..
         }| {
            let [release, versions] =
                [release, versions.map(|it| it.to_string())].map(|it| it.unwrap_or("?".into()));
            let state = format!("{liveness}{}", if draining { ", draining" } else { "" });
            [
                name,
                role.name().into(),
                machine,
                state,
                shards.to_string(),
                leads.to_string(),
                spaces.to_string(),
                release,
                versions,
            ]
        };
    let version = describe_version(cluster.version, &cluster.nodes);
    output::table([head].into_iter().chain(cluster.nodes.into_iter().map(row)))?;
    let Cluster { shards, groups, short, unreported, changing, .. } = cluster;
    let unreported = if unreported > 0 { format!("{unreported} unreported, ") } else { String::new() };
    output::line(format!(
        "\n{groups} groups ({shards} shards and the control group), {short} without three current copies, \
         {unreported}{changing} being split or moved"
    ))?;
    cluster.id.map_or(Ok(()), |id| output::line(format!("Cluster id {id}")))?;
    output::line(version)?;
    output::line(cluster.secret.message)?;
    cut_links.into_iter().try_for_each(output::line)?;
    if awaited.is_empty() {
        return Ok(());
    }
    let names = awaited.join(",");
    let dry_run =
        Request::new(Method::POST, "/v1/cluster/resume").body(json!({ "without": awaited }).to_string());
    output::line(match client.call(&dry_run.repeatable().impatient()) {
        Ok(_) => format!(
            "Some shards wait for {names}: start it, or if it is gone for good, run \
             `tidewell cluster resume --without {names}`"
        ),
        // A refusal names the command that would help.
        Err(error) => format!("Some shards wait for {names}, and {error:#}"),
    })
}

/// Either end may be the one that tells.
fn describe_cut_links(nodes: &[Node]) -> BTreeSet<String> {
    let pairs = nodes.iter().flat_map(|node| node.cut_links.iter().map(|peer| (&node.name, peer)));
    pairs
        .map(|(a, b)| {
            format!(
                "The link between {} and {} is cut, so their messages go through a third node",
                a.min(b),
                a.max(b)
            )
        })
        .collect()
}

fn describe_version(version: Version, nodes: &[Node]) -> String {
    let ahead = nodes.iter().filter(|node| node.versions.is_some_and(|it| it.newest > version)).count();
    match nodes.len() {
        _ if ahead == 0 => format!("Cluster version {version}"),
        all if ahead < all => format!("Cluster version {version}; {ahead} of {all} nodes support the next"),
        _ => format!(
            "Cluster version {version}; all nodes support the next, so `tidewell cluster finalize` can end the upgrade"
        ),
    }
}

fn print_space(space: Space) -> Result<()> {
    let rows = [
        ("seq", space.seq.to_string()),
        ("executor", executor_of(&space)),
        ("leader", space.leader),
        ("copies", space.replicas.join(", ")),
        ("pending events", space.pending_events.to_string()),
        ("pending effects", space.pending_effects.to_string()),
        ("oldest pending", format!("{} ms", space.oldest_pending_ms)),
        (
            "stuck",
            space
                .unreadable
                .map_or(space.stuck.to_string(), |records| format!("true: no copy can read {records}")),
        ),
        ("overloaded", space.overloaded.to_string()),
    ];
    let rollback = space.rollback_noticed_at.map(|at| {
        let at = humantime::format_rfc3339_seconds(UNIX_EPOCH + Duration::from_millis(at));
        ("rolled back", format!("found at {at} to have lost acknowledged work"))
    });
    output::table(rows.into_iter().chain(rollback).map(|(name, value)| [name.into(), value]))
}

fn executor_of(space: &Space) -> String {
    match &space.executor {
        Some(name) => format!("{name} (epoch {})", space.epoch),
        None if space.restoring => "none, the space is closed for a restore".into(),
        None if space.stuck || space.pending_events > 0 => "none, though work waits".into(),
        None => "none, the space is idle".into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_space_without_an_executor_is_idle_only_if_nothing_waits() {
        let is_idle = |space| executor_of(&space).contains("idle");
        assert!(is_idle(Space::default()));
        assert!(!is_idle(Space { restoring: true, ..Space::default() }));
        assert!(!is_idle(Space { stuck: true, ..Space::default() }));
        assert!(!is_idle(Space { pending_events: 1, ..Space::default() }));
    }
}
