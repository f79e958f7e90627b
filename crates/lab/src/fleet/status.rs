//! The cluster's own view of itself. Its answer lists every node, so only one machine asks.

use std::collections::BTreeSet;
use std::fmt;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use humantime::parse_duration;
use serde::{Deserialize, Serialize};
use tidewell_model::cluster::{Liveness, Role};
use tokio::time::{sleep, timeout};

use super::layout::{Layout, Seat};
use super::{UnixMs, now};
use crate::client::{Client, Limits, Request};

const POLL: Duration = Duration::from_secs(1);
const PATIENCE: Duration = Duration::from_secs(5);
/// The cluster may look settled between two steps of its growth.
const SETTLED_POLLS: u32 = 3;
const PROGRESS_EVERY: Duration = Duration::from_secs(5);
const MACHINES_NAMED: usize = 8;

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Answer {
    nodes: Vec<Node>,
    shards: u64,
    under_replicated: u64,
    #[serde(default)]
    unreported: u64,
    changing: u64,
}

#[derive(Deserialize)]
struct Node {
    role: Role,
    machine: String,
    up: bool,
    liveness: Option<Liveness>,
    control: bool,
    shards: u64,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Status {
    pub up: usize,
    pub unknown: usize,
    /// Stores that are up and hold no copy.
    pub empty_stores: usize,
    pub shards: u64,
    pub under_replicated: u64,
    pub unreported: u64,
    pub changing: u64,
    /// The first few machines with a node that is down.
    pub down: Vec<String>,
    /// The control group's machines.
    pub control: BTreeSet<String>,
}

impl fmt::Display for Status {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { up, unknown, empty_stores, shards, under_replicated, unreported, changing, down, .. } =
            self;
        write!(f, "{up} nodes up, {unknown} unknown, {empty_stores} stores empty, {shards} shards, ")?;
        write!(f, "{under_replicated} under-replicated ({unreported} unreported), {changing} changing")?;
        if down.is_empty() { Ok(()) } else { write!(f, ", down: {}", down.join(" ")) }
    }
}

pub struct Observer(Client);

impl Observer {
    pub fn new(layout: &Layout) -> Result<Self> {
        let limits = Limits { attempt_timeout: PATIENCE, retry_for: PATIENCE, ..Limits::default() };
        // Far from the seeds, which have enough to do while a fleet forms.
        Ok(Self(layout.entry_client(layout.machines() / 2)?.limited(limits)))
    }

    async fn ask(&self) -> Result<Status> {
        let Answer { nodes, shards, under_replicated, unreported, changing } =
            self.0.call(&Request::get("/v1/cluster")).await?;
        let control = nodes.iter().filter(|node| node.control).map(|node| node.machine.clone()).collect();
        let (up, down): (Vec<_>, Vec<_>) = nodes.into_iter().partition(|node| node.up);
        let empty_stores = up.iter().filter(|node| node.role.stores() && node.shards == 0).count();
        let (unknown, down): (Vec<_>, Vec<_>) =
            down.into_iter().partition(|node| node.liveness == Some(Liveness::Unknown));
        let down: BTreeSet<_> = down.into_iter().map(|node| node.machine).collect();
        let down = down.into_iter().take(MACHINES_NAMED).collect();
        Ok(Status {
            up: up.len(),
            unknown: unknown.len(),
            empty_stores,
            shards,
            under_replicated,
            unreported,
            changing,
            down,
            control,
        })
    }

    /// Each change of the status until `end`, and then until all copies are back or `give_up` has come.
    pub async fn record(&self, end: UnixMs, give_up: UnixMs) -> Vec<(UnixMs, Status)> {
        let mut changes: Vec<(UnixMs, Status)> = Vec::new();
        loop {
            let last = changes.last().map(|(_, status)| status);
            if now() >= if last.is_some_and(|last| last.under_replicated == 0) { end } else { give_up } {
                return changes;
            }
            match self.ask().await {
                Ok(status) if Some(&status) != last => changes.push((now(), status)),
                Ok(_) => {}
                Err(error) => eprintln!("no status: {error:#}"),
            }
            sleep(POLL).await;
        }
    }
}

#[derive(Debug, clap::Args)]
pub struct Wait {
    #[command(flatten)]
    pub layout: Layout,
    /// How many machines may be missing
    #[arg(long, default_value_t = 0)]
    pub missing: usize,
    /// Gives up after this long
    #[arg(long, default_value = "9m", value_parser = parse_duration)]
    pub timeout: Duration,
}

impl Wait {
    pub async fn run(&self) -> Result<()> {
        let observer = Observer::new(&self.layout)?;
        let nodes =
            self.layout.machines().saturating_sub(self.missing) * usize::from(self.layout.crew.size());
        let is_settled = |it: &Status| it.up >= nodes && it.under_replicated + it.changing == 0;
        let (began, mut settled_polls, mut next_line) = (Instant::now(), 0, Duration::ZERO);
        let seeds =
            Client::new(&Vec::from_iter(self.layout.seeds()?.iter().map(Seat::url)), &self.layout.token()?)?;
        timeout(self.timeout, seeds.found()).await.context("the seeds have founded no cluster")?;
        println!("{:>4} s: the control group answers", began.elapsed().as_secs());
        loop {
            let status = observer.ask().await;
            settled_polls = if status.as_ref().is_ok_and(is_settled) { settled_polls + 1 } else { 0 };
            let text = status.map_or_else(|error| format!("{error:#}"), |status| status.to_string());
            let elapsed = began.elapsed();
            if settled_polls == SETTLED_POLLS {
                println!("settled after {} s: {text}", elapsed.as_secs());
                return Ok(());
            }
            ensure!(elapsed < self.timeout, "the cluster has not settled with {nodes} nodes: {text}");
            if elapsed >= next_line {
                println!("{:>4} s: {text}", elapsed.as_secs());
                next_line = elapsed + PROGRESS_EVERY;
            }
            sleep(POLL).await;
        }
    }
}
