//! `tidewell-lab bench`.

mod choice;
mod course;
mod rig;

use std::fmt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use humantime::parse_duration;
use serde_json::json;

use self::choice::Choice;
pub(crate) use self::rig::make_room_for_connections;
use super::cores::Cores;
use super::trouble::{Fault, Runaway};
use super::workload::Shape;
use super::{Report, shapes, tenant};
use crate::client::Carrier;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    subject: Subject,
    #[command(flatten)]
    shape: Shape,

    /// Events a second; several are run in turn, and 0 measures the idle cluster [default: by workload]
    #[arg(long, value_delimiter = ',', global = true)]
    rate: Vec<u32>,
    /// How the measured requests travel. Both follow the hint to the leader
    #[arg(long, value_enum, default_value_t, global = true)]
    client: Carrier,
    /// The measured time at each rate
    #[arg(long, default_value = "30s", value_parser = parse_duration, global = true)]
    duration: Duration,
    /// The unmeasured time at each rate before that
    #[arg(long, default_value = "10s", value_parser = parse_duration, global = true)]
    warm_up: Duration,
    /// Repeats an earlier run's operations [default: a new one]
    #[arg(long, global = true)]
    seed: Option<u64>,
    /// Prints the report as JSON, with histograms and timelines
    #[arg(long, global = true)]
    json: bool,
    /// Prints each second's throughput and latency too
    #[arg(long, global = true)]
    timeline: bool,
    /// Measures what this costs at the last rate
    #[arg(long, global = true)]
    fault: Option<Fault>,
    /// Measures what each of these kinds of program costs at the last rate, in other spaces
    #[arg(long, value_delimiter = ',', global = true, conflicts_with = "fault")]
    runaways: Vec<Runaway>,
    /// Keeps this many watchers connected, evenly over the spaces of `tidewell`
    #[arg(long, default_value_t = 0, global = true)]
    watchers: u32,
    /// The most WebSockets for them to share
    #[arg(long, default_value_t = 3_000, value_parser = clap::value_parser!(u32).range(1..), global = true)]
    watch_connections: u32,
    /// First makes this many further small spaces, which stay idle, and checks a sample of them at the end
    #[arg(long, default_value_t = 0, global = true)]
    idle_spaces: u32,
    /// First gives a new cluster the keys and outcomes of this many events, and has all pairs of spaces meet.
    /// The oldest expire during the first rate. Nodes need --allow-faults
    #[arg(long, global = true, value_name = "EVENTS")]
    aged: Option<u64>,
    /// The generator's cores [default: all but the servers']
    #[arg(long, global = true)]
    generator_cores: Option<Cores>,

    /// A node of a running cluster; may be repeated [default: start a cluster]
    #[arg(long, value_delimiter = ',', global = true, conflicts_with_all = ["dir", "server_cores", "binary", "memory", "stores", "executors"])]
    url: Vec<String>,
    /// That cluster's admin token
    #[arg(long, env = "TIDEWELL_TOKEN", hide_env_values = true, global = true)]
    token: Option<String>,
    /// Keeps the started cluster's data here, and uses what is already loaded [default: temporary]
    #[arg(long, global = true)]
    dir: Option<PathBuf>,
    /// Pins the started cluster to these cores, such as 0-11
    #[arg(long, global = true)]
    server_cores: Option<Cores>,
    /// Gives each node an equal share of those for itself, as on separate machines
    #[arg(long, global = true, requires = "server_cores")]
    own_cores: bool,
    /// The `tidewell` to start [default: the one beside this program]
    #[arg(long, global = true)]
    binary: Option<PathBuf>,
    /// Each started node's budget for caches and buffers, as in 512MiB
    #[arg(long, global = true)]
    memory: Option<String>,
    /// What each has for compiled programs beyond that
    #[arg(long, global = true, conflicts_with = "url")]
    code_memory: Option<String>,
    /// Store nodes to start
    #[arg(long, default_value_t = 3, global = true)]
    stores: usize,
    /// Executor nodes to start
    #[arg(long, default_value_t = 2, global = true)]
    executors: usize,
}

#[derive(Debug, clap::Subcommand)]
enum Subject {
    #[command(flatten)]
    Workload(Choice),
    /// Large programs and requests, one at a time, at a usual size and at ten times that
    Shapes(shapes::Options),
    /// One space with a million documents and 30,000 watches, among small ones
    Tenant(tenant::Options),
}

/// Accompanies the error of a run that had finished some stages.
#[derive(Debug)]
struct Unchecked(Report);

impl fmt::Display for Unchecked {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{} of its stages had finished, and are unchecked", self.0.stages.len())
    }
}

/// Runs the benchmark and prints its report. After a failure that has the finished stages, marked as unchecked.
pub fn run(args: &Args) -> Result<()> {
    if let Subject::Shapes(_) = args.subject {
        let table = args.time_shapes()?;
        print!("{}", if args.json { format!("{}\n", json!(table)) } else { table.to_string() });
        return Ok(());
    }
    if let Subject::Tenant(_) = args.subject {
        let report = args.serve_tenant()?;
        print!("{}", if args.json { format!("{}\n", json!(report)) } else { report.to_string() });
        return Ok(());
    }
    let print = |report: &Report| match args.json {
        true => println!("{}", report.to_json()),
        false => print!("{report}{}", if args.timeline { report.timeline() } else { String::new() }),
    };
    args.measure().map(|report| print(&report)).inspect_err(|error| {
        error.downcast_ref().inspect(|Unchecked(report)| print(report));
    })
}

impl Args {
    /// Blocks, and leaves the calling thread on the generator's cores.
    pub fn measure(&self) -> Result<Report> {
        let Subject::Workload(choice) = self.subject else { bail!("the command names no workload") };
        let has_trouble = self.fault.is_some() || !self.runaways.is_empty();
        ensure!(
            !(has_trouble && matches!(choice, Choice::Cold { .. })),
            "`cold` takes neither --fault nor --runaways"
        );
        let seed = self.seed.unwrap_or_else(|| rand::random::<u32>().into());
        eprintln!("{}, seed {seed}", choice.name());
        let report = self.with_rig(async |rig| self.drive(choice, rig, seed).await);
        report.with_context(|| format!("the run with seed {seed} has failed"))
    }

    /// As [`Self::measure`], for `tenant`.
    pub fn serve_tenant(&self) -> Result<tenant::Report> {
        let Subject::Tenant(options) = &self.subject else { bail!("the command does not name `tenant`") };
        ensure!(self.rate.len() <= 1 && !self.rate.contains(&0), "`tenant` takes one --rate, above 0");
        ensure!(
            self.fault.is_none() && self.runaways.is_empty() && self.watchers == 0,
            "`tenant` takes no --fault, --runaways or --watchers"
        );
        let seed = self.seed.unwrap_or_else(|| rand::random::<u32>().into());
        let (scale, rate) = (self.shape.scale, self.rate.first().copied());
        let plan = tenant::Plan { scale, rate, warm_up: self.warm_up, duration: self.duration, seed };
        let report =
            self.with_rig(async |rig| options.run(&rig.client.over(self.client), rig.cluster, plan).await);
        report.with_context(|| format!("the run with seed {seed} has no figures"))
    }

    /// As [`Self::measure`], for `shapes`.
    pub fn time_shapes(&self) -> Result<shapes::Table> {
        let Subject::Shapes(options) = &self.subject else { bail!("the command names a workload") };
        self.with_rig(async |rig| options.time(&rig.client, rig.nodes(), self.shape.scale).await)
    }
}
