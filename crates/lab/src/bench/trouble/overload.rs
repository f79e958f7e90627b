//! Twice the load that the cluster sustains.

use std::sync::Arc;

use anyhow::Result;

use super::Finding;
use crate::bench::{Plan, Run, Stage};

const MIB: f64 = (1 << 20) as f64;

/// The plan's rate is taken for the peak.
pub async fn measure(run: &Arc<Run>, plan: Plan) -> Result<[Stage; 2]> {
    let peak = run.stage(plan.clone()).await?;
    run.settle().await?;
    let rate = 2.0 * plan.rate;
    let mut twice = run.stage(Plan { name: format!("twice that, {rate} events/s"), rate, ..plan }).await?;

    let mut admitted = twice.commit.clone();
    admitted.misses = 0;
    twice.findings = vec![
        Finding::new("of peak", 100.0 * twice.throughput() / peak.throughput(), "%").at_least(90.0),
        Finding::count("refused with 429", twice.refused),
        Finding::count("other misses", twice.commit.misses - twice.refused).at_most(0.0),
        Finding::new("p99 of admitted", admitted.quantile(0.99), " ms").at_most(250.0),
    ];
    if !twice.nodes.is_empty() {
        let growth = |stage: &Stage| stage.growth(|second| second.resident_bytes) / MIB;
        let (before, now) = (growth(&peak), growth(&twice));
        twice.findings.push(Finding::new("memory growth", now, " MiB/s"));
        twice.findings.push(Finding::new("the same at peak", before, " MiB/s"));
    }
    Ok([peak, twice])
}
