//! The `chaos` command.

use std::cell::Cell;
use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::ValueEnum;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use tokio::process::{Child, Command};
use tokio::time::{Instant, sleep};

use super::growth::Growth;
use super::{
    Api, Fault, Injector, Kind, Load, Mock, Recorder, Releaser, Round, Trial, Users, end_load_faults,
};
use crate::check::check;
use crate::check::history::{Entry, Micros, Record};
use crate::client::Client;
use crate::local::{self, LocalCluster};

const HISTORY: &str = "history.jsonl";
const LONGEST_CALM_MS: u64 = 4_000;
/// Less than the longest fault, so that some consumers fall further behind.
const CHANGES_KEPT: Duration = Duration::from_secs(20);
/// The mock shares its machine with the nodes, and may come to a request late.
const SHORTEST_SECOND: Micros = 750_000;
const WORKERS: usize = 4;

#[derive(Debug, clap::Args)]
pub struct Args {
    /// How long clients and faults go on
    #[arg(long, default_value = "1m", value_parser = humantime::parse_duration)]
    pub duration: Duration,
    #[command(flatten)]
    pub load: Load,
    /// A new folder for the history, and for the cluster's data and logs [default: chaos-SEED]
    #[arg(long)]
    pub dir: Option<PathBuf>,
    /// The faults to draw from, separated by commas [default: all]
    #[arg(long, value_delimiter = ',')]
    pub faults: Vec<Kind>,
    /// How many nodes, each a store and an executor
    #[arg(long, default_value_t = 3, value_parser = clap::value_parser!(u16).range(3..))]
    #[arg(conflicts_with_all = ["stores", "executors"])]
    pub nodes: u16,
    /// How many stores, if they and the executors are to be separate nodes [default: 3]
    #[arg(long, value_parser = clap::value_parser!(u16).range(3..))]
    pub stores: Option<u16>,
    /// How many executors, likewise [default: 2]
    #[arg(long, value_parser = clap::value_parser!(u16).range(1..))]
    pub executors: Option<u16>,
    /// Each node's budget for caches and buffers. A small one keeps them full
    #[arg(long, value_name = "SIZE", default_value = "256MiB")]
    pub memory: ByteSize,
    /// The `tidewell` binary [default: the one beside this program]
    #[arg(long)]
    pub binary: Option<PathBuf>,
    /// A node of a running cluster whose faults come from elsewhere; repeat it. No fault is injected
    #[arg(long = "url", value_delimiter = ',', requires = "token")]
    #[arg(conflicts_with_all = ["faults", "nodes", "stores", "executors", "memory", "binary", "beside"])]
    pub urls: Vec<String>,
    /// That cluster's admin token
    #[arg(long, env = "TIDEWELL_TOKEN", hide_env_values = true)]
    pub token: Option<String>,
    /// Another command of this program to run against the cluster, such as `bench tidewell`. It gets
    /// `--url` for each node, and must succeed
    #[arg(last = true)]
    pub beside: Vec<String>,
}

pub fn run(args: &Args) -> Result<()> {
    // The injector blocks this thread while it kills and copies. Clients and proxies run on the workers.
    tokio::runtime::Builder::new_multi_thread()
        .worker_threads(WORKERS)
        .enable_all()
        .build()?
        .block_on(judge(args))
}

async fn judge(args: &Args) -> Result<()> {
    let dir = args.dir.clone().unwrap_or_else(|| format!("chaos-{}", args.load.seed).into());
    fs::create_dir(&dir).with_context(|| format!("creating {}", dir.display()))?;
    println!("seed {}, writing to {}", args.load.seed, dir.display());
    let recorder = Recorder::create(&dir.join(HISTORY))?;
    let history = match &args.token {
        Some(token) if !args.urls.is_empty() => {
            let trial = Trial::start(Client::new(&args.urls, token)?, args.load, recorder).await?;
            println!("the clients are at work for {}", humantime::format_duration(args.duration));
            sleep(args.duration).await;
            trial.finish().await?
        }
        _ => run_locally(args, dir, recorder).await?,
    };
    let growth = Growth::in_history(&history);
    print!("{growth}");
    println!("{}", check(&history).into_result()?);
    growth.check(args.memory)
}

async fn run_locally(args: &Args, dir: PathBuf, recorder: Recorder) -> Result<Vec<Record>> {
    let (mut mock, mut api) = (Mock::bind().await?, Mock::bind().await?);
    let flags = [
        "--allow-faults",
        "--memory",
        &args.memory.as_u64().to_string(),
        "--allow-host",
        &mock.address.to_string(),
        "--allow-host",
        &api.address.to_string(),
    ]
    .map(String::from);
    let mut cluster = LocalCluster::start(local::Options {
        binary: args.binary.clone(),
        dir: Some(dir),
        stores: args.stores.unwrap_or(args.nodes).into(),
        executors: args.executors.or(args.stores.and(Some(2))).unwrap_or(0).into(),
        flags: flags.into(),
        ..Default::default()
    })?;
    let kinds = if args.faults.is_empty() { Kind::value_variants() } else { &args.faults };
    let client = Client::new(&cluster.urls(), &cluster.token)?;
    let mut trial = mock.start_trial(client, Users::of(&cluster)?, args.load, recorder).await?;
    trial.add_consumers(CHANGES_KEPT).await?;
    let clients = trial.clients.clone();
    let callers = api.install_callers(clients.client.apart(), args.load.seed).await?;
    let releaser = Releaser::begin(clients.client.apart(), args.load.seed).await?;
    let mut injector = Injector::new(&mut cluster, &clients);
    if kinds.contains(&Kind::Partition) {
        injector.interpose_links().await?;
    }
    let beside = start_beside(&args.beside, injector.cluster)?;
    let is_over = &Cell::new(false);
    let faults = async {
        inject(&mut injector, (&trial, &callers.api), kinds, args).await?;
        println!("healed; draining and reading out");
        is_over.set(true);
        Ok(())
    };
    let ((), calls, rollouts) =
        tokio::try_join!(faults, callers.run(is_over, SHORTEST_SECOND), releaser.run(is_over))?;
    clients.recorder.record("", 0, Entry::Rollouts(rollouts.into()));
    for (space, calls) in calls {
        clients.recorder.record(&space, 0, Entry::Calls(calls.into()));
    }
    let history = trial.finish().await?;
    if let Some(mut child) = beside {
        let status = child.wait().await?;
        ensure!(status.success(), "`{}` failed: {status}", args.beside.join(" "));
    }
    injector.check_health()?;
    Ok(history)
}

async fn inject(
    injector: &mut Injector<'_>,
    (trial, api): (&Trial, &Api),
    kinds: &[Kind],
    args: &Args,
) -> Result<()> {
    let mut rng = ChaCha8Rng::seed_from_u64(args.load.seed);
    let started = Instant::now();
    while started.elapsed() < args.duration {
        sleep(Duration::from_millis(rng.random_range(0..LONGEST_CALM_MS))).await;
        injector.sample();
        let round = Round::draw(&mut rng, kinds, injector.cluster, &trial.clients.spaces);
        let (seconds, answers) = (started.elapsed().as_secs(), trial.clients.answers());
        println!("{seconds:>5} s, {answers:>7} answers: {:?} for {:?}", round.faults, round.hold);
        let began = Instant::now();
        injector.play(&round).await?;
        if round.faults.iter().any(|fault| matches!(fault, Fault::Pause(_))) {
            api.note_freeze(began.elapsed());
        }
    }
    injector.wait_until_whole().await?;
    end_load_faults(&trial.clients.client).await
}

fn start_beside(words: &[String], cluster: &LocalCluster) -> Result<Option<Child>> {
    if words.is_empty() {
        return Ok(None);
    }
    let mut command = Command::new(std::env::current_exe()?);
    command.args(words).args(cluster.nodes.iter().flat_map(|node| ["--url", &node.url]));
    Ok(Some(command.env("TIDEWELL_TOKEN", &cluster.token).kill_on_drop(true).spawn()?))
}
