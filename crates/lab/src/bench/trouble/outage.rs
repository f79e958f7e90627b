//! Nodes that die or stand still, a third of the way through the measured time.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tokio::time::sleep;

use super::Finding;
use crate::bench::stage::{COMMIT_P99_MS, Passage};
use crate::bench::{Latency, Plan, Run, Stage};
use crate::local::LocalCluster;

const PAUSE: Duration = Duration::from_secs(2);
/// A space shows how soon it commits again only if one of its events is due this soon after the fault.
const WITNESS_WINDOW: Duration = Duration::from_millis(250);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outage {
    Death,
    Pause,
}

impl Outage {
    /// The victims are the leader and the holder of the first space.
    pub async fn measure(self, run: &Arc<Run>, plan: Plan, cluster: &mut LocalCluster) -> Result<Stage> {
        let (space, lead) = (run.space_name(0), plan.warm_up + plan.duration / 3);
        let strike = async {
            sleep(lead).await;
            let before = run.client.status(&space).await?;
            let executor =
                before.executor.with_context(|| format!("{space} has no executor: raise --rate"))?;
            let at = Instant::now();
            cluster.pause(&executor);
            if self == Self::Death {
                cluster.kill(&before.leader).and_then(|()| cluster.kill(&executor))?;
            } else {
                sleep(PAUSE).await;
                cluster.resume(&executor);
            }
            anyhow::Ok((at, before.epoch))
        };
        let what = if self == Self::Death { "a store and an executor die" } else { "an executor is paused" };
        let plan = Plan { name: format!("{}, and {what}", plan.name), traced: true, ..plan };
        let (mut stage, (at, epoch)) = tokio::try_join!(run.stage(plan), strike)?;

        let passages = std::mem::take(&mut stage.passages);
        let longest = passages.iter().filter_map(|passage| passage.wait).max().map(|wait| wait.as_secs_f64());
        let longest = Finding::new("longest wait", longest, " s");
        stage.findings = vec![
            Finding::count("moves of a lease", run.client.status(&space).await?.epoch - epoch).at_least(1.0),
            Finding::new("commits again in", commits_again(&passages, at), " s").at_most(3.0),
            Finding::new("p99 normal in", normal_again(&passages, at), " s").at_most(10.0),
            if self == Self::Pause { longest.at_most(3.0) } else { longest },
            Finding::count("refused with 429", stage.refused),
        ];
        Ok(stage)
    }
}

/// Until the last space has committed an event that was due after the fault.
fn commits_again(passages: &[Passage], fault: Instant) -> Option<f64> {
    let mut spaces: BTreeMap<u32, (bool, Option<Duration>)> = BTreeMap::new();
    for passage in passages.iter().filter(|passage| passage.due >= fault) {
        let (is_witness, first) = spaces.entry(passage.space).or_default();
        *is_witness |= passage.due < fault + WITNESS_WINDOW;
        *first = first.iter().copied().chain(passage.wait.map(|wait| passage.due - fault + wait)).min();
    }
    let witnesses = spaces.into_values().filter_map(|(is_witness, first)| is_witness.then_some(first));
    witnesses.collect::<Option<Vec<_>>>()?.into_iter().max().map(|time| time.as_secs_f64())
}

/// Until the events due in every later second have a p99 within the limit, or within twice what it
/// was before the fault.
fn normal_again(passages: &[Passage], fault: Instant) -> Option<f64> {
    let mut seconds: BTreeMap<Option<u64>, Latency> = BTreeMap::new();
    for passage in passages {
        let second = passage.due.checked_duration_since(fault).map(|since| since.as_secs());
        let latency = seconds.entry(second).or_default();
        match passage.wait {
            Some(wait) => latency.record(wait),
            None => latency.misses += 1,
        }
    }
    let limit = COMMIT_P99_MS.max(2.0 * seconds.remove(&None)?.quantile(0.99)?);
    let normal = seconds.into_iter().rev().take_while(|(_, latency)| latency.p99_within(limit));
    normal.last()?.0.map(|second| second as f64)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn recovery_is_timed_by_the_slowest_space_and_the_last_slow_second() {
        let start = Instant::now();
        let ms = Duration::from_millis;
        let passage =
            |space, due, wait: Option<u64>| Passage { space, due: start + ms(due), wait: wait.map(ms) };
        let mut passages = vec![
            passage(0, 0, Some(5)),
            passage(0, 1_100, None),
            passage(0, 2_000, Some(1_500)),
            passage(1, 1_000, Some(5)),
            passage(2, 5_000, Some(60)),
            passage(2, 6_000, Some(5)),
        ];
        let fault = start + ms(1_000);
        assert_eq!((commits_again(&passages, fault), normal_again(&passages, fault)), (Some(2.5), Some(5.0)));
        passages.extend([passage(3, 1_000, None), passage(2, 7_000, None)]);
        assert_eq!((commits_again(&passages, fault), normal_again(&passages, fault)), (None, None));
    }
}
