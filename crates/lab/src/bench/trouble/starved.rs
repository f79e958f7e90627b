//! One node gets a fifth of its CPU time, from a third of the way into the stage.

use std::sync::Arc;
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::Result;

use super::Finding;
use crate::bench::stage::{COMMIT_P99_MS, Passage};
use crate::bench::{Latency, Plan, Run, Stage};
use crate::local::LocalCluster;

/// A node has one or two threads at work on each core.
const LOOPS_PER_CORE: usize = 6;
/// As with a cgroup's quota.
const PERIOD: Duration = Duration::from_millis(100);
const QUOTA: Duration = Duration::from_millis(20);
const GRACE: Duration = Duration::from_secs(3);

#[derive(Clone, Copy)]
pub enum Starvation {
    Neighbours,
    Quota,
}

impl Starvation {
    /// The victim is the leader of the first space.
    pub async fn measure(self, run: &Arc<Run>, plan: Plan, cluster: &mut LocalCluster) -> Result<Stage> {
        let story = match self {
            Self::Neighbours => "a node's cores get busy neighbours",
            Self::Quota => "a node is throttled",
        };
        let start = Instant::now() + plan.warm_up;
        let (at, end) = (start + plan.duration / 3, start + plan.duration);
        let stage = run.trace(Plan { name: format!("{}, and {story}", plan.name), ..plan });
        sleep_until(at);
        let victim = run.client.status(&run.space_name(0)).await?.leader;
        match self {
            Self::Neighbours => cluster.crowd(&victim, LOOPS_PER_CORE, || sleep_until(end))?,
            Self::Quota => throttle(cluster, &victim, end),
        }
        let view = run.client.cluster().await?;
        let leads = view.nodes.iter().filter(|node| node.name == victim).map(|node| node.leads).sum();

        let mut stage = stage.await??;
        let before = waits(&stage.passages, |it| it.due + it.wait.unwrap_or_default() < at);
        let meanwhile = waits(&stage.passages, |it| it.due >= at && it.wait.is_some());
        let after = waits(&stage.passages, |it| it.due >= at + GRACE);
        stage.findings = vec![
            Finding::new("p99 before", before.quantile(0.99), " ms").at_most(COMMIT_P99_MS),
            Finding::new("p99 from 3 s on", after.quantile(0.99), " ms").at_most(COMMIT_P99_MS),
            Finding::count("429 from 3 s on", after.misses).at_most(0.0),
            Finding::new("longest wait", meanwhile.quantile(1.0), " ms"),
            Finding::count("refused with 429", stage.refused),
            Finding::count("shards kept", leads),
        ];
        Ok(stage)
    }
}

fn throttle(cluster: &LocalCluster, node: &str, end: Instant) {
    while Instant::now() < end {
        let resume_at = Instant::now() + PERIOD - QUOTA;
        cluster.pause(node);
        sleep_until(resume_at);
        cluster.resume(node);
        sleep(QUOTA);
    }
}

pub(super) fn sleep_until(time: Instant) {
    sleep(time.saturating_duration_since(Instant::now()));
}

pub(super) fn waits(passages: &[Passage], counts: impl Fn(&Passage) -> bool) -> Latency {
    let mut latency = Latency::default();
    for passage in passages.iter().filter(|it| counts(it)) {
        match passage.wait {
            Some(wait) => latency.record(wait),
            None => latency.misses += 1,
        }
    }
    latency
}

impl Run {
    /// Runs a traced stage on other threads, so that the caller may block.
    pub(super) fn trace(self: &Arc<Self>, plan: Plan) -> tokio::task::JoinHandle<Result<Stage>> {
        let run = self.clone();
        tokio::spawn(async move { run.stage(Plan { traced: true, ..plan }).await })
    }
}
