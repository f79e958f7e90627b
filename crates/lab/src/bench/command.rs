//! `tidewell-lab bench`.

use std::path::PathBuf;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use humantime::parse_duration;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde_json::json;
use tokio::runtime::Handle;

use super::cores::Cores;
use super::trouble::{Fault, Runaway, beside_runaways};
use super::workload::{Cold, Counter, Hot, Shape, Tidewell};
use super::{Plan, Report, Run, Stage, Workload, shapes};
use crate::client::{Client, Limits};
use crate::local::{self, LocalCluster, Node};

/// Each post holds a connection until it commits.
const CONNECTIONS: u64 = 16_000;
const SPARE_FILES: u64 = 200;
const GENERATOR_THREADS: usize = 8;
const EVENTS_PER_COLD_PROGRAM: u64 = 2;

#[derive(Debug, clap::Args)]
pub struct Args {
    #[command(subcommand)]
    subject: Subject,
    #[command(flatten)]
    shape: Shape,

    /// Events a second; several are run in turn, and 0 measures the idle cluster [default: by workload]
    #[arg(long, value_delimiter = ',', global = true)]
    rate: Vec<u32>,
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
    /// The `tidewell` to start [default: the one beside this program]
    #[arg(long, global = true)]
    binary: Option<PathBuf>,
    /// Each started node's budget for caches and buffers, as in 512MiB
    #[arg(long, global = true)]
    memory: Option<String>,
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
}

/// The cluster under test, as the generator reaches it.
struct Rig<'a> {
    client: Client,
    /// `None` if the benchmark did not start it.
    cluster: Option<&'a mut LocalCluster>,
    threads: usize,
    /// For `cold`'s burst. Opening thousands of connections would make the other spaces' posts late.
    burst_threads: Handle,
    connections: usize,
}

impl Rig<'_> {
    fn nodes(&self) -> &[Node] {
        self.cluster.as_ref().map_or(&[], |cluster| &cluster.nodes)
    }
}

#[derive(Clone, Copy, Debug, clap::Subcommand)]
enum Choice {
    /// The whole service: counters, inboxes and approval flows in 9,000 spaces
    Tidewell,
    /// Small handlers in 9,000 spaces, 30% of which send an effect
    Counter {
        /// Draws programs by Zipf 0.99 instead of uniformly
        #[arg(long)]
        zipf: bool,
    },
    /// 100 programs and a client write one document
    Hot {
        /// The document's size, such as 50000
        #[arg(long, default_value_t = 500, value_parser = clap::value_parser!(u32).range(..=1_000_000))]
        doc_bytes: u32,
        /// Handlers read every field instead of two
        #[arg(long)]
        read_all: bool,
    },
    /// A burst into a space with nothing cached, while others run `tidewell` at --rate
    Cold {
        /// One event instead of the burst
        #[arg(long)]
        single: bool,
        /// How many of `tidewell`'s spaces the others are, in percent
        #[arg(long, default_value_t = 100, value_parser = clap::value_parser!(u8).range(1..=100))]
        others: u8,
    },
}

impl Choice {
    fn name(self) -> String {
        match self {
            Self::Tidewell => "tidewell".into(),
            Self::Counter { zipf } => format!("counter ({})", if zipf { "Zipf" } else { "uniform" }),
            Self::Hot { doc_bytes, read_all } => {
                format!("hot ({doc_bytes} B, {})", if read_all { "read whole" } else { "a few fields" })
            }
            Self::Cold { single, .. } => format!("cold ({})", if single { "one event" } else { "burst" }),
        }
    }

    fn target_rate(self) -> f64 {
        match self {
            Self::Tidewell => 25_000.0,
            Self::Counter { .. } => 35_000.0,
            Self::Hot { doc_bytes: ..5_000, .. } => 10_000.0,
            Self::Hot { read_all: false, .. } => 2_000.0,
            Self::Hot { read_all: true, .. } => 800.0,
            Self::Cold { .. } => 5_000.0,
        }
    }
}

/// Runs the benchmark and prints its report, unless an answer was wrong.
pub fn run(args: &Args) -> Result<()> {
    if let Subject::Shapes(_) = args.subject {
        let table = args.time_shapes()?;
        print!("{}", if args.json { format!("{}\n", json!(table)) } else { table.to_string() });
        return Ok(());
    }
    let report = args.measure()?;
    if args.json {
        println!("{}", report.to_json());
    } else {
        print!("{report}{}", if args.timeline { report.timeline() } else { String::new() });
    }
    Ok(())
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
        report.with_context(|| format!("the run with seed {seed} has no figures"))
    }

    /// As [`Self::measure`], for `shapes`.
    pub fn time_shapes(&self) -> Result<shapes::Table> {
        let Subject::Shapes(options) = &self.subject else { bail!("the command names a workload") };
        self.with_rig(async |rig| options.time(&rig.client, rig.nodes(), self.shape.scale).await)
    }

    fn with_rig<T>(&self, measure: impl AsyncFnOnce(Rig<'_>) -> Result<T>) -> Result<T> {
        let cores = Cores::for_generator(self.generator_cores.as_ref(), self.server_cores.as_ref())?;
        let connections = make_room_for_connections()?;
        let mut cluster = self.url.is_empty().then(|| self.start_cluster()).transpose()?;
        let (urls, token) = match &cluster {
            Some(cluster) => (cluster.urls(), &cluster.token),
            None => (self.url.clone(), self.token.as_ref().context("--url needs --token")?),
        };
        let limits = Limits { connections_per_node: (connections / urls.len()).max(1), ..Limits::default() };
        let client = Client::new(&urls, token)?.limited(limits);

        cores.pin_this_thread()?;
        let threads = cores.count().min(GENERATOR_THREADS);
        let new_runtime =
            || tokio::runtime::Builder::new_multi_thread().worker_threads(threads).enable_all().build();
        let (runtime, for_bursts) = (new_runtime()?, new_runtime()?);
        let burst_threads = for_bursts.handle().clone();
        let measured = runtime.block_on(measure(Rig {
            client,
            cluster: cluster.as_mut(),
            threads,
            burst_threads,
            connections,
        }));
        if let Some(Err(problem)) = cluster.as_ref().map(LocalCluster::check_health) {
            eprintln!("warning: {problem:#}");
        }
        measured
    }

    fn start_cluster(&self) -> Result<LocalCluster> {
        let injects = matches!(self.subject, Subject::Workload(Choice::Cold { .. }) | Subject::Shapes(_))
            || self.fault == Some(Fault::Loads);
        let memory = self.memory.iter().map(|size| format!("--memory={size}"));
        LocalCluster::start(local::Options {
            binary: self.binary.clone(),
            dir: self.dir.clone(),
            stores: self.stores,
            executors: self.executors,
            flags: memory.chain(injects.then(|| "--allow-faults".to_owned())).collect(),
            cores: self.server_cores.as_ref().map(Cores::list),
        })
    }

    async fn drive(&self, choice: Choice, rig: Rig<'_>, seed: u64) -> Result<Report> {
        let plans = self.plans(choice, rig.nodes());
        let Rig { client, cluster, threads: generator_cores, burst_threads, connections } = rig;
        let mut service = None;
        let workload: Arc<dyn Workload> = match choice {
            Choice::Tidewell => service.insert(Arc::new(Tidewell::new(&self.shape))).clone(),
            Choice::Cold { others, .. } => {
                let shape =
                    Shape { scale: self.shape.scale * f64::from(others) / 100.0, ..self.shape.clone() };
                service.insert(Arc::new(Tidewell::new(&shape))).clone()
            }
            Choice::Counter { zipf } => Arc::new(Counter::new(&self.shape, zipf)),
            Choice::Hot { doc_bytes, read_all } => {
                Arc::new(Hot::new(&self.shape, doc_bytes as usize, read_all))
            }
        };
        let mut size = workload.size();
        let run = Run::new(workload, client.clone(), seed);
        run.prepare().await?;
        if self.watchers > 0 {
            run.seat_watchers(self.watchers, self.watch_connections).await?;
        }

        let mut stages = Vec::new();
        if let Choice::Cold { single, .. } = choice {
            let cold = Run::new(Arc::new(Cold::new(&self.shape)), client.apart(), seed);
            cold.prepare().await?;
            size = cold.workload.size();
            let events = if single { 1 } else { EVENTS_PER_COLD_PROGRAM * size.programs };
            for plan in plans {
                stages.extend(cold_stages(&run, &cold, plan, events, &burst_threads).await?);
                run.settle().await?;
            }
            cold.check().await?;
        } else {
            stages = self.stages(&run, plans, cluster).await?;
        }
        run.check().await?;

        Ok(Report {
            workload: choice.name(),
            seed,
            shape: self.shape.clone(),
            size,
            pinned_cores: self.server_cores.as_ref().map(Cores::count),
            generator_cores,
            connections,
            watchers: self.watchers,
            watch_connections: self.watchers.div_ceil(self.watchers.div_ceil(self.watch_connections).max(1)),
            uncached_share: service.map(|service| service.uncached_share()),
            stages,
        })
    }

    async fn stages(
        &self,
        run: &Arc<Run>,
        mut plans: Vec<Plan>,
        cluster: Option<&mut LocalCluster>,
    ) -> Result<Vec<Stage>> {
        let last = plans.pop().expect("there is always a rate");
        let mut stages = Vec::new();
        for plan in plans {
            stages.push(run.stage(plan).await?);
            run.settle().await?;
        }
        stages.extend(match self.fault {
            Some(fault) => fault.measure(run, last, cluster, self.shape.scale).await?,
            None => beside_runaways(run, last, &self.runaways).await?,
        });
        Ok(stages)
    }

    fn plans(&self, choice: Choice, nodes: &[Node]) -> Vec<Plan> {
        let target = [(choice.target_rate() * self.shape.scale).ceil() as u32];
        let plan = |&rate: &u32| Plan {
            name: if rate == 0 { "idle".to_owned() } else { format!("{rate} events/s") },
            rate: rate.into(),
            warm_up: self.warm_up,
            duration: self.duration,
            nodes: nodes.to_vec(),
            ..Plan::default()
        };
        if self.rate.is_empty() { &target[..] } else { &self.rate }.iter().map(plan).collect()
    }
}

/// The other spaces alone; then the burst, and the other spaces for as long as it takes to drain.
async fn cold_stages(
    others: &Arc<Run>,
    cold: &Arc<Run>,
    plan: Plan,
    events: u64,
    burst_threads: &Handle,
) -> Result<[Stage; 3]> {
    const LEAD: Duration = Duration::from_secs(2);
    const LONGEST_DRAIN: Duration = Duration::from_secs(600);
    let named = |what: &str| format!("other spaces {what} the burst, {}", plan.name);
    let before = others.stage(Plan { name: named("before"), ..plan.clone() }).await?;

    shapes::evict(&cold.client, &cold.space_name(0)).await?;

    let during = Plan { name: named("during"), warm_up: LEAD, duration: LONGEST_DRAIN, ..plan.clone() };
    let burst = async {
        tokio::time::sleep(LEAD).await;
        let name = format!("the cold space, a burst of {events}");
        let duration = Duration::from_secs(1);
        let (cold, burst) =
            (cold.clone(), Plan { name, rate: events as f64, duration, even: true, ..Plan::default() });
        let burst = burst_threads.spawn(async move { cold.stage(burst).await }).await;
        plan.stop.store(true, Ordering::Relaxed);
        burst?
    };
    let (burst, during) = tokio::join!(burst, others.stage(during));
    Ok([before, burst?, during?])
}

/// Raises the limit on open files, and returns how many connections it allows.
pub(crate) fn make_room_for_connections() -> Result<usize> {
    let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
    setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum })?;
    let files = maximum.unwrap_or(u64::MAX).min(CONNECTIONS + SPARE_FILES);
    // The kernel stalls a threaded process each time its table of files doubles, so grow it now.
    rustix::io::fcntl_dupfd_cloexec(std::io::stderr(), files as i32 - 1)?;
    Ok(files.saturating_sub(SPARE_FILES) as usize)
}
