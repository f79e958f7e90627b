//! The phases in which users watch.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use tokio::task::{JoinHandle, block_in_place};
use tokio::time::{sleep, sleep_until, timeout};

use super::Plan;
use super::check::Waits;
use super::model::Model;
use super::report::Section;
use super::space::Space;
use super::traffic::{Sent, Traffic};
use super::users::Users;
use crate::bench::cores::Meter;
use crate::client::Request;
use crate::local::LocalCluster;

const ARRIVALS_PER_SECOND: u32 = 2_000;
const UNRELATED_EVENTS: u32 = 20;
/// Long enough for all the runs that one event causes in a quiet space.
const REST: Duration = Duration::from_millis(100);
/// Counts the runs of queries, indexes and derived values.
const RUNS: &str = "tidewell_executor_recomputes_total ";

pub struct Live {
    pub plan: Plan,
    pub patience: Duration,
    pub space: Arc<Space>,
    pub model: Model,
    pub users: Users,
    pub large: Arc<Traffic>,
    pub small: Arc<Traffic>,
}

/// What came of a time under load.
struct Stage {
    start: Instant,
    large: Sent,
    small: Sent,
    waits: Waits,
    generator_cores: f64,
}

impl Live {
    pub async fn load(&mut self) -> Result<Section> {
        self.users.disconnect().await?;
        let alone = self.send(&self.small, Instant::now() + self.plan.warm_up).await??.commit;
        let stage = self.stage(async |_| Ok(())).await?;
        let others = stage.small.commit.quantile(0.99).zip(alone.quantile(0.99));
        let section = Section::new("load: events, watched queries and other watches")
            .figure("commit p99", stage.large.commit.quantile(0.99), " ms")
            .at_most(50.0)
            .figure("update p99", stage.waits.latency.quantile(0.99), " ms")
            .at_most(100.0)
            .figure("others' p99", others.map(|(beside, alone)| beside / alone), " times")
            .at_most(2.0)
            .latency("others alone", alone);
        Ok(stage.detail(section))
    }

    pub async fn unconcerned(&mut self) -> Result<Section> {
        self.users.disconnect().await?;
        let unwatched = self.runs_of_unrelated_events().await?;
        let before = self.runs().await?;
        let mut watched = None;
        if self.seat().await? {
            let runs = self.runs_of_unrelated_events().await?;
            ensure!(self.runs().await? > before + runs, "{RUNS}did not count the queries' first runs");
            watched = Some(runs);
            self.judge(Instant::now()).await?;
        }
        let each = |runs: f64| {
            ((runs - unwatched).max(0.0) * 100.0 / f64::from(self.space.size.users)).round() / 100.0
        };
        Ok(Section::new("unconcerned: events that concern no watch")
            .figure("runs of a query", watched.map(each), "")
            .at_most(0.0)
            .figure("all runs", watched, "")
            .figure("with no watches", unwatched, ""))
    }

    pub async fn reconnect(&mut self) -> Result<Section> {
        let all_at_once = async |live: &mut Self| {
            live.users.disconnect().await?;
            live.users.connect(Duration::ZERO);
            Ok(())
        };
        self.recovery("reconnect: all users at once", all_at_once).await
    }

    pub async fn failover(&mut self, cluster: &mut LocalCluster) -> Result<Section> {
        let kill = async |live: &mut Self| {
            let leader = live.space.client.status(&live.space.name).await?.leader;
            block_in_place(|| cluster.kill(&leader))
        };
        self.recovery("failover: the leader is killed", kill).await
    }

    async fn recovery(
        &mut self,
        title: &'static str,
        fault: impl AsyncFnOnce(&mut Self) -> Result<()>,
    ) -> Result<Section> {
        let stage = self.stage(fault).await?;
        let took =
            stage.waits.current_at.map(|at| at - stage.start).filter(|took| *took < self.plan.duration);
        let section = Section::new(title).figure("all current in", took.map(|took| took.as_secs_f64()), " s");
        Ok(stage.detail(section.at_most(5.0)))
    }

    /// The fault comes as the measured time starts.
    async fn stage(&mut self, fault: impl AsyncFnOnce(&mut Self) -> Result<()>) -> Result<Stage> {
        self.seat().await?;
        let start = Instant::now() + self.plan.warm_up;
        let (mut large, small) = (self.send(&self.large, start), self.send(&self.small, start));
        sleep_until(start.into()).await;
        let mut meter = Meter::start(&[]);
        fault(self).await?;
        sleep_until((start + self.plan.duration).into()).await;
        let generator_cores = meter.read().0 / start.elapsed().as_secs_f64();
        let large = match timeout(self.patience, &mut large).await {
            Ok(sent) => sent??,
            Err(_) => {
                eprintln!("events are still unanswered, so the users leave to let them end");
                self.users.disconnect().await?;
                large.await??
            }
        };
        Ok(Stage { start, large, small: small.await??, waits: self.judge(start).await?, generator_cores })
    }

    fn send(&self, traffic: &Arc<Traffic>, start: Instant) -> JoinHandle<Result<Sent>> {
        tokio::spawn(traffic.clone().send(start..start + self.plan.duration))
    }

    /// Says whether all watches have begun and are current.
    async fn seat(&mut self) -> Result<bool> {
        if !self.users.are_connected() {
            self.users.connect(Duration::from_secs(1) * self.space.size.users / ARRIVALS_PER_SECOND);
        }
        let began = Instant::now();
        let are_current = self.judge(began).await?.current_at.is_some();
        eprintln!(
            "{} watches are current after {:.1?}",
            if are_current { "all" } else { "NOT all" },
            began.elapsed()
        );
        Ok(are_current)
    }

    /// No event may be under way.
    async fn judge(&mut self, from: Instant) -> Result<Waits> {
        self.model.replay(self.space.take_done())?;
        self.users.judge(&self.model, from, self.patience).await
    }

    /// Checks the updates that came after the last phase, and the small spaces' answers.
    pub async fn finish(mut self) -> Result<()> {
        self.users.disconnect().await?;
        self.users.judge(&self.model, Instant::now(), Duration::ZERO).await?;
        self.small.spaces.iter().try_for_each(|space| Model::new(space.size).replay(space.take_done()))
    }

    /// They go one at a time, so that the indexes take as many runs whether or not anybody watches.
    async fn runs_of_unrelated_events(&self) -> Result<f64> {
        let before = self.runs_at_rest().await?;
        for number in 0..UNRELATED_EVENTS {
            let edit = self.large.edit(self.space.size, self.space.size.open_issues() + number);
            self.space.post(0, edit, Instant::now()).await?;
            self.space.client.send_retrying(&self.space.counts()).await?.success()?;
            sleep(REST).await;
        }
        Ok(self.runs_at_rest().await? - before)
    }

    /// Nodes' metrics trail their work.
    async fn runs_at_rest(&self) -> Result<f64> {
        let began = Instant::now();
        loop {
            let runs = self.runs().await?;
            sleep(10 * REST).await;
            if self.runs().await? == runs || began.elapsed() > self.patience {
                return Ok(runs);
            }
        }
    }

    async fn runs(&self) -> Result<f64> {
        let (client, mut runs) = (&self.space.client, 0.0);
        for node in 0..client.node_count() {
            let page = client.send(node, &Request::get("/metrics")).await?.success()?.body;
            for count in str::from_utf8(&page)?.lines().filter_map(|line| line.strip_prefix(RUNS)) {
                runs += count.parse::<f64>()?;
            }
        }
        Ok(runs)
    }
}

impl Stage {
    fn detail(self, section: Section) -> Section {
        section
            .figure("updates checked", self.waits.updates as f64, "")
            .figure("generator", self.generator_cores, " cores")
            .figure("sent late, p99", self.large.lag.quantile(0.99), " ms")
            .latency("others beside it", self.small.commit)
            .latency("post to commit", self.large.commit)
            .latency("post to update", self.waits.latency)
    }
}
