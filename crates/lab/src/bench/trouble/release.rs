//! A release of ten of the workload's programs to all its spaces, and its rollback.
//!
//! A release has one source for all spaces, so each space's salt moves from its source into its own config. The workload's
//! check then shows whether any run has lost that.

use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result};
use serde_json::{Value, json};
use tidewell_model::marks::Marks;
use tokio::time::{sleep, sleep_until};

use super::Finding;
use super::starved::waits;
use crate::bench::stage::{COMMIT_P99_MS, EFFECT_P99_MS};
use crate::bench::workload::Program;
use crate::bench::{Plan, Run, Stage};
use crate::client::{Method, Request};

const PROGRAMS: usize = 10;
const SPACES_AT_ONCE: usize = 128;
const TARGET_SECONDS: f64 = 10.0;
const POLL: Duration = Duration::from_millis(100);
const SECOND: Duration = Duration::from_secs(1);
const FIRST_PATIENCE: Duration = Duration::from_secs(30);
const SALT: &str = "const SALT = ";

/// Of each kind alike.
fn released(run: &Run, space: u32) -> impl Iterator<Item = Program> {
    run.workload.programs(space).into_iter().step_by(3).take(PROGRAMS)
}

fn programs(run: &Run, tag: &str) -> Value {
    Value::from_iter(released(run, 0).map(|Program { name, source, config, .. }| {
        let lines = Vec::from_iter(source.lines().filter(|line| !line.starts_with(SALT)));
        let source = format!("{}\n// {name} {tag}\n", lines.join("\n").replace("SALT", "ctx.config.salt"));
        (name, json!({ "source": source, "config": config, "acceptFrom": ["*"] }))
    }))
}

/// A first release takes over only the programs that a project has deployed, which their marks say.
async fn give_own_configs(run: Arc<Run>, space: u32) -> Result<()> {
    for Program { name, source, mut config, .. } in Vec::from_iter(released(&run, space)) {
        if let Some((salt, _)) = source.split_once(SALT).and_then(|(_, rest)| rest.split_once(';')) {
            config["salt"] = json!(salt.parse::<u32>()?);
        }
        let own = json!({ "config": config, "annotation": Marks::default().to_string() });
        run.client.deploy(&run.space_name(space), &name, &own).await?;
    }
    Ok(())
}

/// Gives the release's number, and how long it took until every space had it, if that was within `patience`.
async fn roll(run: &Run, path: &str, mut wish: Value, patience: Duration) -> Result<(u64, Option<Duration>)> {
    let (began, prefix) = (Instant::now(), run.workload.spaces().prefix());
    wish["prefix"] = json!(prefix);
    let answer: Value = run.client.call(&Request::new(Method::POST, path).json(&wish)).await?;
    let number = answer["release"].as_u64().context("the answer names no release")?;
    while began.elapsed() < patience {
        let counts: Value = run.client.call(&Request::get(format!("/v1/releases?prefix={prefix}"))).await?;
        let own = counts["releases"].as_array().into_iter().flatten().find(|it| it["release"] == number);
        if own.is_some_and(|it| it["spaces"] == run.workload.spaces().count) {
            return Ok((number, Some(began.elapsed())));
        }
        sleep(POLL).await;
    }
    Ok((number, None))
}

pub async fn measure(run: &Arc<Run>, plan: Plan) -> Result<Stage> {
    run.for_each(0..run.workload.spaces().count, SPACES_AT_ONCE, give_own_configs).await?;
    let release = |tag| json!({ "programs": programs(run, &format!("{tag} {}", run.tag)) });
    let (first, _) = roll(run, "/v1/releases", release("first"), FIRST_PATIENCE).await?;
    run.settle().await?;

    let (start, third) = (Instant::now() + plan.warm_up, plan.duration / 3);
    let stage = run.trace(Plan { name: format!("{}, with a release and its rollback", plan.name), ..plan });
    let mut spans = Vec::new();
    let wishes = [("/v1/releases", release("second")), ("/v1/releases/rollback", json!({ "to": first }))];
    for (at, (path, wish)) in [start + third, start + 2 * third].into_iter().zip(wishes) {
        sleep_until(at.into()).await;
        let (_, took) = roll(run, path, wish, third).await?;
        // The last spaces' derived values follow.
        spans.push((took, at..at + took.unwrap_or(third) + SECOND));
    }

    let mut stage = stage.await??;
    let p99 = |times: Range<Instant>| stage.waits_due_in(times).quantile(0.99);
    let worst_second = |Range { start, end }: Range<Instant>| {
        let seconds = (0..).map(|number| start + number * SECOND).take_while(|&at| at < end);
        seconds.filter_map(|at| p99(at..at + SECOND)).reduce(f64::max)
    };
    let mut findings = vec![
        Finding::new("p99 before", p99(start..start + third), " ms").at_most(COMMIT_P99_MS),
        Finding::new("its worst second", worst_second(start..start + third), " ms"),
    ];
    for (name, (took, times)) in ["released in", "rolled back in"].into_iter().zip(spans) {
        let of_effects = waits(&stage.effect_passages, |it| times.contains(&it.due)).quantile(0.99);
        findings.extend([
            Finding::new(name, took.map(|it| it.as_secs_f64()), " s").at_most(TARGET_SECONDS),
            Finding::new("p99 meanwhile", p99(times.clone()), " ms").at_most(COMMIT_P99_MS),
            Finding::new("its worst second", worst_second(times), " ms"),
            Finding::new("effects' p99", of_effects, " ms").at_most(EFFECT_P99_MS),
        ]);
    }
    findings.push(Finding::count("refused with 429", stage.refused).at_most(0.0));
    stage.findings = findings;
    Ok(stage)
}
