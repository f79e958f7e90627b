//! `fleet prepare` and `fleet load`: one generator's share of the `tidewell` workload, and beside it a
//! few clients whose every request is held against the promises.

use std::collections::HashMap;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use futures_util::stream::FuturesOrdered;
use futures_util::{StreamExt, TryStreamExt, stream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::layout::Layout;
use super::share::{Schedule, Share, Terms};
use super::status::Observer;
use super::{UnixMs, millis, parse_time, time_until};
use crate::bench::workload::{Shape, Tidewell, positive};
use crate::bench::{Plan, Run, Workload};
use crate::chaos::{self, Recorder, Trial};
use crate::check::history::Record;
use crate::check::{Verdict, check};
use crate::client::{Client, Homes};

/// For the load of one process, which may have about 16,000 files open.
const CONNECTIONS: usize = 12_000;
const LOOKUPS_AT_ONCE: usize = 16;
/// How often each space's leader is looked up again.
const LOOKUP_EVERY: Duration = Duration::from_secs(15);
/// For each server machine, one effect is timed in each such interval.
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
const TRIAL_SPACES_PER_MACHINE: f64 = 4.0;
/// After the load, for all checks, and for all copies to be restored.
const AFTERMATH: Duration = Duration::from_secs(300);
const LATEST_START: Duration = Duration::from_secs(3_600);

/// The size of the workload.
#[derive(Clone, Copy, Debug, clap::Args)]
pub struct Size {
    /// Spaces for each server machine
    #[arg(long, default_value_t = 90, value_parser = clap::value_parser!(u32).range(1..=10_000))]
    pub spaces: u32,
    /// Multiplies the 4,444 documents of each space
    #[arg(long, default_value_t = 0.05, value_parser = positive)]
    pub doc_scale: f64,
    /// The spaces that each sends effects to
    #[arg(long, default_value_t = 20, value_parser = clap::value_parser!(u32).range(1..))]
    pub partners: u32,
    /// The most events a second for one space
    #[arg(long, default_value_t = 250.0, value_parser = positive)]
    pub space_rate: f64,
}

#[derive(Clone, Debug, clap::Args)]
pub struct Generator {
    #[command(flatten)]
    pub layout: Layout,
    /// This generator's number, from 0
    #[arg(long)]
    pub index: u32,
    /// How many generators there are. They may run on any machines
    #[arg(long)]
    pub of: u32,
    #[arg(skip = 1u32)]
    pub in_this_process: u32,
    #[command(flatten)]
    pub size: Size,
}

/// How the clients behave.
#[derive(Clone, Debug, clap::Args)]
pub struct Conduct {
    #[command(flatten)]
    pub schedule: Schedule,
    /// Recorded requests a second for each server machine, on top of the rate; 0 for none
    #[arg(long, default_value_t = 10, value_parser = clap::value_parser!(u32).range(..=1_000))]
    pub trial_rate: u32,
    /// The most requests under way for each server machine. One that is due beyond it is a miss
    #[arg(long, default_value_t = 256, value_parser = clap::value_parser!(u32).range(1..=100_000))]
    pub under_way: u32,
}

#[derive(Debug, clap::Args)]
pub struct Load {
    #[command(flatten)]
    pub generator: Generator,
    /// When to begin, in seconds since 1970. It is the same everywhere, names the run and is its seed
    #[arg(long, value_name = "TIME", value_parser = parse_time)]
    pub start: UnixMs,
    #[command(flatten)]
    pub conduct: Conduct,
    /// For this generator's result
    #[arg(long)]
    pub out: PathBuf,
    /// For the recorded clients' history. If the generator is cut short, the same command then checks it
    #[arg(long)]
    pub dir: PathBuf,
}

/// A client that goes to each space's leader, and failing that to its other copies.
struct Directory {
    client: Client,
    homes: Arc<Homes>,
    places: HashMap<String, usize>,
    spaces: Vec<String>,
}

impl Directory {
    async fn look_up(&self, space: &str) -> Result<()> {
        let status = self.client.status(space).await?;
        let followers = status.replicas.iter().filter(|name| **name != status.leader);
        let names = std::iter::once(&status.leader).chain(followers);
        self.homes.set(space, names.filter_map(|name| self.places.get(name).copied()).collect());
        Ok(())
    }

    async fn look_up_all(&self) -> Result<()> {
        let spaces = stream::iter(&self.spaces).map(Ok);
        spaces.try_for_each_concurrent(LOOKUPS_AT_ONCE, |space| self.look_up(space)).await
    }

    /// A task for each space, so that one that is out of reach holds up no other.
    fn follow_leaders(self: Arc<Self>) -> JoinSet<()> {
        let follow = |space: usize| {
            let directory = self.clone();
            async move {
                sleep(LOOKUP_EVERY.mul_f64(rand::random())).await;
                loop {
                    // Until a look-up succeeds, the old home passes requests on.
                    let _ = directory.look_up(&directory.spaces[space]).await;
                    sleep(LOOKUP_EVERY).await;
                }
            }
        };
        (0..self.spaces.len()).map(follow).collect()
    }
}

struct Prepared {
    workload: Arc<Tidewell>,
    run: Arc<Run>,
    _following: JoinSet<()>,
}

impl Generator {
    pub async fn prepare(&self) -> Result<()> {
        self.prepared(0).await.map(drop)
    }

    /// How many server machines' worth of load it offers.
    fn weight(&self) -> f64 {
        self.layout.machines() as f64 / f64::from(self.of)
    }

    /// Generators start from different machines, so that none of those is swamped.
    fn entry(&self) -> usize {
        (f64::from(self.index) * self.weight()) as usize
    }

    async fn prepared(&self, seed: u64) -> Result<Prepared> {
        ensure!(self.index < self.of, "--index must be below --of");
        let (layout, size) = (&self.layout, self.size);
        let workload = Arc::new(Tidewell::new(&Shape {
            scale: f64::from(size.spaces) * self.weight() / f64::from(Tidewell::SPACES),
            doc_scale: size.doc_scale,
            share: self.index,
            shares: self.of,
            partners: Some(size.partners),
            space_rate: Some(size.space_rate),
        }));
        let homes = Arc::new(Homes::new(layout.entries(self.entry())));
        let client =
            layout.client(&layout.urls(), homes.clone(), CONNECTIONS / self.in_this_process as usize)?;
        let directory = Arc::new(Directory {
            client: client.clone(),
            homes,
            places: layout.all_seats().map(|seat| seat.name).zip(0..).collect(),
            spaces: (0..workload.spaces().count).map(|space| workload.spaces().name(space)).collect(),
        });
        directory.look_up_all().await.context("finding the spaces' leaders")?;
        let _following = directory.follow_leaders();
        let run = Run::new(workload.clone(), client, seed);
        run.prepare().await?;
        Ok(Prepared { workload, run, _following })
    }
}

impl Load {
    pub async fn run(&self) -> Result<()> {
        let share = self.measure().await?;
        if !share.problems.is_empty() {
            bail!("{}", share.problems.join("\n"));
        }
        println!("every answer was right");
        Ok(())
    }

    /// Writes the result as it grows, whatever goes wrong.
    pub(super) async fn measure(&self) -> Result<Share> {
        let Generator { layout, index, of, .. } = &self.generator;
        let schedule = self.conduct.schedule.clone();
        let end = schedule.end(self.start);
        ensure!(time_until(self.start) < LATEST_START, "--start is more than an hour away");
        let give_up = end + millis(AFTERMATH);
        let terms = Terms { start: self.start, schedule, machines: layout.machines(), generators: *of };
        let mut share = Share { terms, index: *index, ..Share::default() };
        if self.history().exists() {
            return self.resume(Share::read(&share.path(&self.out)).unwrap_or(share)).await;
        }
        ensure!(!time_until(end).is_zero(), "a run with that --start would be over by now");

        let observer = (*index == 0).then(|| Observer::new(layout)).transpose()?;
        let statuses = observer.map(|it| tokio::spawn(async move { it.record(end, give_up).await }));
        let work = timeout(time_until(give_up), self.work(&mut share)).await;
        if let Err(error) = work.context("the load did not end in time").flatten() {
            share.add_problem(&error);
        }
        share.finished = true;
        share.write(&self.out)?;
        if let Some(statuses) = statuses {
            share.statuses = statuses.await?;
            share.write(&self.out)?;
        }
        Ok(share)
    }

    fn seed(&self) -> u64 {
        self.start * u64::from(self.generator.of) + u64::from(self.generator.index)
    }

    fn history(&self) -> PathBuf {
        self.dir.join(format!("history-{}-{}.jsonl", self.start / 1_000, self.generator.index))
    }

    /// Checks the history that an earlier start has left, unless that one did.
    async fn resume(&self, mut share: Share) -> Result<Share> {
        if !share.finished {
            let client = self.generator.layout.entry_client(self.generator.entry())?;
            let history =
                async { Trial::resume(client, self.trial_load(), Recorder::reopen(&self.history())?).await };
            share.add_verdict(judge(history).await);
            (share.finished, share.is_resumed) = (true, true);
            share.write(&self.out)?;
        }
        Ok(share)
    }

    async fn work(&self, share: &mut Share) -> Result<()> {
        let Prepared { workload, run, _following } = self.generator.prepared(self.seed()).await?;
        let size = workload.size();
        (share.spaces, share.programs, share.documents) = (size.spaces, size.programs, size.documents);
        let trial = self.start_trial().await.context("starting the recorded clients")?;

        let offered = self.offer(&run, share).await;
        share.uncached = workload.uncached_share();
        share.write(&self.out)?;
        let (answers, verdict) = tokio::join!(
            async {
                offered?;
                run.check().await
            },
            async {
                let Some(trial) = trial else { return Ok(Verdict::default()) };
                judge(trial.finish()).await
            }
        );
        share.add_verdict(verdict);
        answers
    }

    fn trial_load(&self) -> chaos::Load {
        let weight = self.generator.weight();
        chaos::Load {
            seed: self.seed(),
            spaces: (TRIAL_SPACES_PER_MACHINE * weight).ceil() as u16,
            rate: (f64::from(self.conduct.trial_rate) * weight).ceil() as u32,
        }
    }

    async fn start_trial(&self) -> Result<Option<Trial>> {
        if self.conduct.trial_rate == 0 {
            return Ok(None);
        }
        std::fs::create_dir_all(&self.dir).with_context(|| format!("creating {}", self.dir.display()))?;
        let client = self.generator.layout.entry_client(self.generator.entry())?;
        Trial::start(client, self.trial_load(), Recorder::write_ahead(&self.history())?).await.map(Some)
    }

    /// No stage waits for the last answers of the one before it, or one slow machine would pause the load of all.
    /// A generator that is late loses its warm-up first, so that all stages still end together.
    async fn offer(&self, run: &Arc<Run>, share: &mut Share) -> Result<()> {
        let schedule = &self.conduct.schedule;
        let stage = async |(stage, &rate): (usize, &u32)| {
            let (from, to) = schedule.window(self.start, stage);
            sleep(time_until(from).saturating_sub(schedule.warm_up)).await;
            let warm_up = time_until(from);
            let plan = Plan {
                name: format!("{rate} events/s a machine"),
                rate: f64::from(rate) * self.generator.layout.machines() as f64,
                warm_up,
                duration: time_until(to).saturating_sub(warm_up),
                probe_interval: PROBE_INTERVAL.div_f64(self.generator.weight()),
                most_under_way: Some(
                    (f64::from(self.conduct.under_way) * self.generator.weight()).ceil() as u32
                ),
                ..Plan::default()
            };
            run.stage(plan).await
        };
        let mut stages = FuturesOrdered::from_iter(schedule.rates.iter().enumerate().map(stage));
        while let Some(stage) = stages.try_next().await? {
            share.add_stage(stage);
            share.write(&self.out)?;
        }
        Ok(())
    }
}

async fn judge(history: impl Future<Output = Result<Vec<Record>>>) -> Result<Verdict> {
    let history = history.await?;
    Ok(tokio::task::spawn_blocking(move || check(&history)).await?)
}
