//! One large space with many watchers, among small ones. `docs/benchmarks.md` has the method.

mod check;
mod live;
mod model;
mod report;
mod space;
mod traffic;
mod upkeep;
mod users;

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::ValueEnum;
use futures_util::future::try_join_all;
use tidewell_gateway::TokenKey;

use self::live::Live;
use self::model::{Model, Size};
pub use self::report::{Report, Section};
use self::space::Space;
use self::traffic::Traffic;
use self::users::Users;
use crate::client::Client;
use crate::local::LocalCluster;

// At a scale of 1.
const USERS: f64 = 10_000.0;
const RATE: f64 = 2_000.0;
const SMALL_SPACES: f64 = 100.0;

const PROGRAMS: u32 = 32;
const SMALL_SPACE_RATE: f64 = 10.0;
/// A build may take so many times the patience.
const BUILD_PATIENCE: u32 = 10;

/// In the order in which they run. The killed node stays away, so that phase is the last.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
enum Phase {
    /// Building an index, and a deploy that keeps it
    Index,
    /// The runs of watched queries that nothing concerns
    Unconcerned,
    /// Events, updates, and the other spaces alone and beside them
    Load,
    /// All users reconnect at once, under that load
    Reconnect,
    /// A listing before and after many deletions
    Purge,
    /// The space's leader is killed, under that load
    Failover,
}

#[derive(Debug, clap::Args)]
pub struct Options {
    /// The phases to run [default: all]
    phases: Vec<Phase>,
    /// How long to wait for watches or events that are behind, before they count as missed
    #[arg(long, default_value = "60s", value_parser = humantime::parse_duration)]
    patience: Duration,
    /// One user in a hundred has a query with a loop of this many steps
    #[arg(long, default_value_t = 0)]
    costly_steps: u32,
    /// The secret of the cluster at --url, to sign the users' tokens
    #[arg(long)]
    secret_file: Option<PathBuf>,
}

#[derive(Clone, Copy)]
pub(super) struct Plan {
    pub scale: f64,
    /// In the large space.
    pub rate: Option<u32>,
    pub warm_up: Duration,
    pub duration: Duration,
    pub seed: u64,
}

impl Options {
    fn has(&self, phase: Phase) -> bool {
        self.phases.is_empty() || self.phases.contains(&phase)
    }

    pub(super) async fn run(
        &self,
        client: &Client,
        mut cluster: Option<&mut LocalCluster>,
        plan: Plan,
    ) -> Result<Report> {
        ensure!(
            cluster.is_some() || !self.has(Phase::Failover),
            "`failover` needs a cluster that the benchmark has started: with --url, name the other phases"
        );
        let secret = self.secret_file.clone().or(cluster.as_ref().map(|cluster| cluster.dir.join("secret")));
        let secret = tidewell_node::read_secret(&secret.context("--url needs --secret-file")?)?;
        let size = Size { users: ((USERS * plan.scale).round() as u32).max(10) };
        let rate = plan.rate.map_or(RATE * plan.scale, f64::from);

        eprintln!("loading {} documents", size.issues());
        let space = Space::load(client, size, PROGRAMS).await?;
        // Other tenants have connections of their own.
        let (others, count) = (client.apart(), (SMALL_SPACES * plan.scale).ceil());
        let small =
            try_join_all((0..count as u32).map(|_| Space::load(&others, Size { users: 1 }, 1))).await?;
        let mut live = Live {
            plan,
            patience: self.patience,
            model: Model::new(size),
            users: Users::new(&space, &TokenKey::from_cluster_secret(&secret))?,
            large: Traffic::new(vec![space.clone()], PROGRAMS, rate, plan.seed),
            small: Traffic::new(small, 1, SMALL_SPACE_RATE * count, !plan.seed),
            space,
        };

        let mut sections = Vec::new();
        // Every phase needs the indexes.
        for &phase in
            Phase::value_variants().iter().filter(|&&phase| phase == Phase::Index || self.has(phase))
        {
            eprintln!("phase: {phase:?}");
            sections.push(match phase {
                Phase::Index => self.index(&live.space).await?,
                Phase::Unconcerned => live.unconcerned().await?,
                Phase::Load => live.load().await?,
                Phase::Reconnect => live.reconnect().await?,
                Phase::Purge => {
                    live.users.disconnect().await?;
                    purge(&live.space).await?
                }
                Phase::Failover => live.failover(cluster.take().expect("it was checked")).await?,
            });
        }
        live.finish().await?;
        Ok(Report { seed: plan.seed, documents: size.issues(), users: size.users, rate, sections })
    }

    async fn index(&self, space: &Space) -> Result<Section> {
        let seconds = async |indexes, release| {
            let took =
                upkeep::deploy(space, indexes, release, self.costly_steps, BUILD_PATIENCE * self.patience)
                    .await?;
            anyhow::Ok(took.map(|took| took.as_secs_f64()))
        };
        Ok(Section::new("index: building one, and a deploy that keeps it")
            .figure("the first", seconds(1, 1).await?, " s")
            .at_most(10.0)
            .figure("two more", seconds(3, 2).await?, " s")
            .figure("after a deploy", seconds(3, 3).await?.map(|seconds| seconds * 1e3), " ms")
            .at_most(100.0))
    }
}

async fn purge(space: &Space) -> Result<Section> {
    let [before, after] = upkeep::purge(space).await?.map(|took| took.as_secs_f64() * 1e3);
    Ok(Section::new("purge: a listing after many deletions")
        .figure("it takes", after / before, " times")
        .at_most(5.0)
        .figure("before", before, " ms")
        .figure("after", after, " ms"))
}
