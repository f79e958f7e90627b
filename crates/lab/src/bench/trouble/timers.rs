//! Other tenants' timers, up to a million of which fall due together.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde::Deserialize;
use serde_json::json;

use super::Finding;
use crate::bench::{Plan, Run, Stage, unix_ms};
use crate::client::Request;

const SOURCE: &str = include_str!("../programs/alarms.ts");
const IN_A_SPACE: u64 = 1_000;
const MOST_SPACES: f64 = 1_000.0;
/// Under this rate, there are fewer in proportion.
const FULL_RATE: f64 = 5_000.0;
const ARMING_A_SPACE: Duration = Duration::from_millis(15);
const SPACES_AT_ONCE: usize = 8;
const LONGEST_ALONE: Duration = Duration::from_secs(20);
const TARGET_SECONDS: f64 = 180.0;
const PATIENCE: Duration = Duration::from_secs(600);
const POLL: Duration = Duration::from_millis(100);

#[derive(Debug, Default, Deserialize)]
#[serde(rename_all = "camelCase")]
struct Rung {
    count: u64,
    sum: u64,
    early: u64,
    latest_ms: u64,
}

async fn rung(run: &Run, space: &str) -> Result<Rung> {
    Ok(serde_json::from_value::<Option<_>>(run.client.get(space, "rung").await?)?.unwrap_or_default())
}

/// They fall due evenly within `span`.
pub async fn measure(run: &Arc<Run>, plan: Plan, span: Duration) -> Result<Stage> {
    let count = (MOST_SPACES * plan.rate / FULL_RATE).clamp(1.0, MOST_SPACES) as u32;
    let tag = rand::random::<u32>();
    let name = move |space: u32| format!("timers-{tag:08x}-{space}");
    let deploy = |run: Arc<Run>, space| async move {
        run.client.deploy(&name(space), "alarms", &json!({ "source": SOURCE })).await.map(drop)
    };
    run.for_each(0..count, SPACES_AT_ONCE, deploy).await?;

    let lead = count * ARMING_A_SPACE + plan.warm_up + plan.duration.min(LONGEST_ALONE);
    let (due, first) = (Instant::now() + lead, unix_ms() + lead.as_millis() as u64);
    let arm = |run: Arc<Run>, space| async move {
        let (span, salt) = (span.as_millis().max(1) as u64, IN_A_SPACE * u64::from(space));
        let payload = json!({ "count": IN_A_SPACE, "first": first, "spanMs": span, "salt": salt });
        let post = Request::event(&name(space), "alarms", "arm").json(&payload).key("arm");
        run.client.post_and_wait(&post).await.map(drop)
    };
    run.for_each(0..count, SPACES_AT_ONCE, arm).await?;

    let await_all = async {
        let handled = async {
            tokio::time::sleep_until((due + span).into()).await;
            let await_one = |run: Arc<Run>, space| async move {
                while rung(&run, &name(space)).await?.count < IN_A_SPACE {
                    ensure!(due.elapsed() < PATIENCE, "the timers of {} have not all fired", name(space));
                    tokio::time::sleep(POLL).await;
                }
                Ok(())
            };
            run.for_each(0..count, 4 * SPACES_AT_ONCE, await_one).await
        };
        let handled = handled.await.map(|()| Instant::now());
        plan.stop.store(true, Ordering::Relaxed);
        handled
    };
    let beside = format!("{}, beside {} timers within {span:?}", plan.name, IN_A_SPACE * u64::from(count));
    let beside = Plan { name: beside, duration: lead + PATIENCE, traced: true, ..plan.clone() };
    let (stage, handled) = tokio::join!(run.stage(beside), await_all);
    let (mut stage, handled, mut latest_ms) = (stage?, handled?, 0);

    let check = async |space| {
        run.settle_space(&name(space)).await?;
        let found = rung(run, &name(space)).await?;
        let expected = (IN_A_SPACE, (0..IN_A_SPACE).map(|number| number * number).sum(), 0);
        ensure!((found.count, found.sum, found.early) == expected, "{} has {found:?}", name(space));
        Ok(found.latest_ms)
    };
    for spaces in Vec::from_iter(0..count).chunks(8 * SPACES_AT_ONCE) {
        let latest = futures_util::future::try_join_all(spaces.iter().map(|&space| check(space))).await?;
        latest_ms = latest.into_iter().fold(latest_ms, u64::max);
    }
    let p99 = |times| stage.waits_due_in(times).quantile(0.99);
    let (before, during) = (p99(due - lead..due), p99(due..handled));
    let in_the_first_minute = p99(due..handled.min(due + Duration::from_secs(60)));
    let twice = 2.0 * before.unwrap_or(0.0);
    stage.findings = vec![
        Finding::new("p99 before", before, " ms"),
        Finding::new("p99 meanwhile", during, " ms").at_most(twice),
        Finding::new("its first minute", in_the_first_minute, " ms").at_most(twice),
        Finding::count("refused with 429", stage.refused).at_most(0.0),
        Finding::new("all handled in", (handled - due).as_secs_f64(), " s").at_most(TARGET_SECONDS),
        Finding::new("latest timer", latest_ms as f64 / 1e3, " s late"),
    ];
    Ok(stage)
}
