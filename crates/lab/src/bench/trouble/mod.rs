//! What faults, overload and runaway programs cost a workload.

mod change_feed;
mod hosts;
mod outage;
mod overload;
mod planned;
mod programs;
mod release;
mod runaways;
mod silence;
mod starved;
mod surge;
mod timers;
mod waiters;

use std::fmt;
use std::sync::Arc;

use anyhow::{Context, Result};
use serde::Serialize;

use self::outage::Outage;
use self::planned::Operation;
pub use self::runaways::{Runaway, beside_runaways};
use self::silence::Loss;
use self::starved::Starvation;
use super::{Plan, Run, Stage};
use crate::local::LocalCluster;

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Fault {
    /// Kills a store and an executor
    Machine,
    /// Makes a machine fall silent for good
    Silent,
    /// Makes one of three zones fall silent for good
    Zone,
    /// Stops an executor for 2 s
    Pause,
    /// Does nothing, and gives the figures of `machine` to compare with
    None,
    /// Follows the rate with twice the rate
    Overload,
    /// Has other tenants add four times the rate
    Surge,
    /// Has a million timers of other tenants fall due within the duration
    Timers,
    /// The same, all in one millisecond
    TimersAtOnce,
    /// Makes the documents unreadable that thousands of events wait for
    Loads,
    /// Has hundreds of spaces call hosts that hang
    Hosts,
    /// Gives one program of a space a backlog, and times the others
    Backlog,
    /// Has one program of a space loop in each of five ways, and times the others
    Loops,
    /// Leaves a node a fifth of its cores, by running endless loops on them
    Neighbours,
    /// Lets a node run for 20 ms in every 100, as a container's CPU limit does
    Throttle,
    /// Restarts each node with the `tidewell_next` beside the binary, goes back and forward again, and finalizes
    Upgrade,
    /// Restarts one node after another
    Rolling,
    /// Changes the cluster's secret, in two rounds of restarts
    Secret,
    /// Adds a store and removes another, so that shards split and move
    Move,
    /// Adds a change feed of all spaces, whose consumer keeps up and then is away for a stage
    Feed,
    /// Releases ten of the programs to all spaces, and rolls that back
    Release,
}

impl Fault {
    pub async fn measure(
        self,
        run: &Arc<Run>,
        plan: Plan,
        cluster: Option<&mut LocalCluster>,
        scale: f64,
    ) -> Result<Vec<Stage>> {
        let cluster = cluster.context("this fault needs a cluster that the benchmark has started");
        Ok(match self {
            Self::Machine => vec![Outage::Death.measure(run, plan, cluster?).await?],
            Self::Silent => vec![Loss::Machine.measure(run, plan, cluster?).await?],
            Self::Zone => vec![Loss::Zone.measure(run, plan, cluster?).await?],
            Self::Pause => vec![Outage::Pause.measure(run, plan, cluster?).await?],
            Self::None => vec![Outage::None.measure(run, plan, cluster?).await?],
            Self::Overload => overload::measure(run, plan).await?.into(),
            Self::Surge => surge::measure(run, plan, scale).await?.into(),
            Self::Timers => vec![timers::measure(run, plan.clone(), plan.duration).await?],
            Self::TimersAtOnce => vec![timers::measure(run, plan, Default::default()).await?],
            Self::Hosts => vec![cluster.map(|_| hosts::measure(run, plan, scale))?.await?],
            Self::Backlog => vec![programs::backlog(run, plan, scale).await?],
            Self::Loops => programs::loops(run, plan).await?,
            Self::Neighbours => vec![Starvation::Neighbours.measure(run, plan, cluster?).await?],
            Self::Throttle => vec![Starvation::Quota.measure(run, plan, cluster?).await?],
            Self::Upgrade => vec![Operation::Upgrade.measure(run, plan, cluster?).await?],
            Self::Rolling => vec![Operation::RollingRestart.measure(run, plan, cluster?).await?],
            Self::Secret => vec![Operation::NewSecret.measure(run, plan, cluster?).await?],
            Self::Move => vec![Operation::Replacement.measure(run, plan, cluster?).await?],
            Self::Release => vec![release::measure(run, plan).await?],
            Self::Feed => change_feed::measure(run, plan).await?,
            Self::Loads => vec![waiters::measure(run, plan, scale).await?],
        })
    }
}

/// A figure that a fault is judged by.
#[derive(Clone, Debug, Serialize)]
pub struct Finding {
    pub name: &'static str,
    /// `None` if it never came about.
    pub value: Option<f64>,
    pub unit: &'static str,
    pub target: Option<Target>,
}

#[derive(Clone, Copy, Debug, Serialize)]
#[serde(rename_all = "camelCase")]
pub enum Target {
    AtMost(f64),
    AtLeast(f64),
}

impl Finding {
    fn new(name: &'static str, value: impl Into<Option<f64>>, unit: &'static str) -> Self {
        Self { name, value: value.into(), unit, target: None }
    }

    fn count(name: &'static str, count: u64) -> Self {
        Self::new(name, count as f64, "")
    }

    fn at_most(self, limit: f64) -> Self {
        Self { target: Some(Target::AtMost(limit)), ..self }
    }

    fn at_least(self, limit: f64) -> Self {
        Self { target: Some(Target::AtLeast(limit)), ..self }
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let unit = self.unit;
        match self.value {
            Some(value) => write!(f, "{}{unit}", (100.0 * value).round() / 100.0)?,
            None => write!(f, "never")?,
        }
        let (bound, limit, is_met) = match self.target {
            None => return Ok(()),
            Some(Target::AtMost(limit)) => ("most", limit, self.value.is_some_and(|value| value <= limit)),
            Some(Target::AtLeast(limit)) => ("least", limit, self.value.is_some_and(|value| value >= limit)),
        };
        write!(f, " (at {bound} {limit}{unit}: {})", if is_met { "met" } else { "MISSED" })
    }
}
