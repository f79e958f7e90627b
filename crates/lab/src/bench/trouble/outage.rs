//! Nodes that die or stand still under load.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use tokio::time::{sleep, timeout_at};

use super::Finding;
use crate::bench::stage::{COMMIT_P99_MS, Passage};
use crate::bench::{Latency, Plan, Run, Stage};
use crate::client::ClusterView;
use crate::local::LocalCluster;

const PAUSE: Duration = Duration::from_secs(2);
/// A space shows how soon it commits again only if one of its events is due this soon after the fault.
const WITNESS_WINDOW: Duration = Duration::from_millis(250);

/// The longest measured time before the fault.
pub const MAX_LEAD: Duration = Duration::from_secs(15);
const NORMAL_WITHIN_S: usize = 10;
const COPIES_POLL: Duration = Duration::from_millis(500);

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outage {
    Death,
    Pause,
    /// The control: the same figures for a moment at which nothing happens.
    None,
}

impl Outage {
    /// The victims are the leader and the holder of the first space.
    pub async fn measure(self, run: &Arc<Run>, plan: Plan, cluster: &mut LocalCluster) -> Result<Stage> {
        let (space, lead) = (run.space_name(0), plan.warm_up + MAX_LEAD.min(plan.duration / 3));
        let end = Instant::now() + plan.warm_up + plan.duration;
        let strike = async {
            sleep(lead).await;
            let before = run.client.status(&space).await?;
            let executor =
                before.executor.with_context(|| format!("{space} has no executor: raise --rate"))?;
            let (at, mut restored) = (Instant::now(), None);
            match self {
                Self::Death => {
                    cluster.pause(&executor);
                    cluster.kill(&before.leader).and_then(|()| cluster.kill(&executor))?;
                    restored =
                        timeout_at(end.into(), copies_restored(run, std::slice::from_ref(&before.leader)))
                            .await
                            .ok();
                }
                Self::Pause => {
                    cluster.pause(&executor);
                    sleep(PAUSE).await;
                    cluster.resume(&executor);
                }
                Self::None => {}
            }
            anyhow::Ok((at, before.epoch, restored))
        };
        let plan = Plan { name: format!("{}, and {}", plan.name, self.story()), traced: true, ..plan };
        let (mut stage, (at, epoch, restored)) = tokio::try_join!(run.stage(plan), strike)?;

        let passages = std::mem::take(&mut stage.passages);
        let longest = passages.iter().filter_map(|passage| passage.wait).max().map(|wait| wait.as_secs_f64());
        let longest = Finding::new("longest wait", longest, " s");
        let moves = Finding::count("moves of a lease", run.client.status(&space).await?.epoch - epoch);
        let tail = Tail::of(&passages, at);
        stage.findings = vec![
            if self == Self::None { moves } else { moves.at_least(1.0) },
            Finding::new("commits again in", commits_again(&passages, at), " s").at_most(3.0),
            Finding::new("p99 before", tail.before, " ms").at_most(COMMIT_P99_MS),
            Finding::new("normal up to", tail.limit(), " ms"),
            Finding::new("p99 normal in", tail.normal_again(), " s").at_most(NORMAL_WITHIN_S as f64),
            Finding::new("worst p99 after 10 s", tail.worst_late_second(), " ms"),
            if self == Self::Pause { longest.at_most(3.0) } else { longest },
            Finding::count("refused with 429", stage.refused),
        ];
        if self == Self::Death {
            let took = restored.map(|restored| (restored - at).as_secs_f64());
            stage.findings.push(Finding::new("three copies again in", took, " s"));
        }
        Ok(stage)
    }

    fn story(self) -> &'static str {
        match self {
            Self::Death => "a store and an executor die",
            Self::Pause => "an executor is paused",
            Self::None => "nothing happens",
        }
    }
}

pub async fn copies_restored(run: &Run, dead: &[String]) -> Instant {
    let is_restored = |view: ClusterView| {
        view.under_replicated == 0 && !view.nodes.iter().any(|node| node.up && dead.contains(&node.name))
    };
    // The controller may have died too.
    while !run.client.cluster().await.is_ok_and(is_restored) {
        sleep(COPIES_POLL).await;
    }
    Instant::now()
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

/// The p99 in ms of the events answered before the fault, and of those due in each second from it on. `None` is a refusal.
pub struct Tail {
    pub before: Option<f64>,
    seconds: Vec<Option<f64>>,
}

impl Tail {
    pub fn of(passages: &[Passage], fault: Instant) -> Self {
        let (mut before, mut seconds) = (Latency::default(), Vec::<Latency>::new());
        for passage in passages {
            let latency =
                match passage.due.checked_duration_since(fault).map(|since| since.as_secs() as usize) {
                    // Its wait is the fault's doing, and would raise the limit.
                    None if passage.wait.is_some_and(|wait| passage.due + wait > fault) => continue,
                    None => &mut before,
                    Some(second) => {
                        seconds.resize_with(seconds.len().max(second + 1), Latency::default);
                        &mut seconds[second]
                    }
                };
            latency.record_or_miss(passage.wait);
        }
        let p99 = |latency: &Latency| if latency.count() == 0 { Some(0.0) } else { latency.quantile(0.99) };
        Self { before: before.quantile(0.99), seconds: seconds.iter().map(p99).collect() }
    }

    /// A single second's p99 lies above that of a long stretch about as often as below.
    fn limit(&self) -> Option<f64> {
        self.before.map(|before| COMMIT_P99_MS.max(2.0 * before))
    }

    /// Until the last slow second has ended, if the run went on after it.
    fn normal_again(&self) -> Option<f64> {
        let limit = self.limit()?;
        let last_slow = self.seconds.iter().rposition(|p99| p99.is_none_or(|p99| p99 > limit));
        Some(last_slow.map_or(0, |second| second + 1))
            .filter(|&end| end < self.seconds.len())
            .map(|end| end as f64)
    }

    fn worst_late_second(&self) -> Option<f64> {
        self.worst_second_from(NORMAL_WITHIN_S)
    }

    pub fn worst_second_from(&self, first: usize) -> Option<f64> {
        let late: Option<Vec<f64>> = self.seconds.iter().skip(first).copied().collect();
        late?.into_iter().reduce(f64::max)
    }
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
        assert_eq!(
            (commits_again(&passages, fault), Tail::of(&passages, fault).normal_again()),
            (Some(2.5), Some(5.0))
        );
        passages.extend([passage(3, 1_000, None), passage(2, 7_000, None)]);
        assert_eq!(
            (commits_again(&passages, fault), Tail::of(&passages, fault).normal_again()),
            (None, None)
        );
    }

    #[test]
    fn one_late_second_above_twice_the_earlier_p99_is_not_normal() {
        let with = |before, spike| {
            let mut seconds = vec![Some(20.0); 60];
            seconds[40] = spike;
            let tail = Tail { before: Some(before), seconds };
            (tail.normal_again(), tail.worst_late_second())
        };
        assert_eq!(with(10.0, Some(50.0)), (Some(0.0), Some(50.0)));
        assert_eq!(with(10.0, Some(51.0)), (Some(41.0), Some(51.0)));
        assert_eq!(with(40.0, Some(80.0)), (Some(0.0), Some(80.0)));
        assert_eq!(with(40.0, Some(81.0)), (Some(41.0), Some(81.0)));
        assert_eq!(with(40.0, None), (Some(41.0), None));
    }
}
