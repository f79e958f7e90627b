//! Other tenants, who raise the load fivefold for a while.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::Result;

use super::Finding;
use crate::bench::stage::COMMIT_P99_MS;
use crate::bench::workload::{Shape, Tidewell};
use crate::bench::{Plan, Run, Stage};

const TIMES: f64 = 5.0;
/// What part of the peak the plan's rate is taken for.
const OF_THE_PEAK: f64 = 0.75;
const DOC_SCALE: f64 = 0.02;
const LONGEST_AFTER: Duration = Duration::from_secs(5);
/// For the events that the surge has left under way.
const GRACE: Duration = Duration::from_millis(250);

/// Gives the stages of the tenants that surge, and of the steady ones.
pub async fn measure(run: &Arc<Run>, plan: Plan, scale: f64) -> Result<[Stage; 2]> {
    let shape = Shape { doc_scale: DOC_SCALE, share: u32::MAX, ..Shape::scaled(scale) };
    let others = Run::new(Arc::new(Tidewell::new(&shape)), run.sender.apart(), rand::random());
    others.prepare().await?;

    let (start, after) = (Instant::now() + plan.warm_up, plan.duration.min(LONGEST_AFTER));
    let (rate, end) = ((TIMES - 1.0) * plan.rate, start + plan.duration);
    let surge = async {
        tokio::time::sleep_until(start.into()).await;
        let name = format!("the tenants that surge, {rate} events/s");
        others.stage(Plan { name, rate, warm_up: Duration::ZERO, gives_up: true, ..plan.clone() }).await
    };
    let name = format!("the steady tenants, {}", plan.name);
    let steady = Plan { name, duration: plan.duration + after, traced: true, ..plan.clone() };
    let (surge, steady) = tokio::join!(surge, run.stage(steady));
    let (surge, mut steady) = (surge?, steady?);
    others.check().await?;

    let during = steady.waits_due_in(start..end);
    let mut accepted = surge.commit.clone();
    accepted.merge(&during);
    accepted.misses = 0;
    let completed =
        surge.throughput() + (during.count() - during.misses) as f64 / plan.duration.as_secs_f64();
    let other_misses = surge.commit.misses + steady.commit.misses - surge.refused - steady.refused;
    steady.findings = vec![
        Finding::new("completed in all", completed, " events/s"),
        Finding::new("of the peak", 100.0 * completed * OF_THE_PEAK / plan.rate, "%").at_least(90.0),
        Finding::count("surge refused", surge.refused),
        Finding::count("steady refused", steady.refused + steady.write.misses).at_most(0.0),
        Finding::count("other misses", other_misses).at_most(0.0),
        Finding::new("p99 of accepted", accepted.quantile(0.99), " ms").at_most(250.0),
        Finding::new("p99 of steady", during.quantile(0.99), " ms"),
        Finding::new("p99 afterwards", steady.waits_due_in(end + GRACE..end + after).quantile(0.99), " ms")
            .at_most(COMMIT_P99_MS),
    ];
    Ok([surge, steady])
}
