//! Programs as people write them: with packages, in many variants, and with real computing to do.

use std::io::Write;
use std::process::{Command, Stdio};

use anyhow::{Context, Result, ensure};
use futures_util::{StreamExt, TryStreamExt, stream};
use serde_json::json;

use super::Timing;
use super::probe::{Probe, for_each};

const COMPUTE: &str = include_str!("../programs/compute.ts");
const LARGE_SOURCE_BYTES: usize = 200_000;
const SPACES: u64 = 50;
/// As many as one node takes.
const COMPILES_AT_ONCE: usize = 4;

/// What is timed, its imports, and an expression that uses them to give 3.
const PACKAGES: [(&str, &str, &str); 5] = [
    ("events with no package", "", "3"),
    (
        "events beside unused lodash and zod",
        "import _ from 'lodash'; import { z } from 'zod';",
        "n < 0 ? [_, z] : 3",
    ),
    ("events that use lodash", "import _ from 'lodash';", "_.uniq([n, n, -1, -2]).length"),
    (
        "events that use zod",
        "import { z } from 'zod'; const Order = z.object({ n: z.number(), count: z.int().min(1) });",
        "Order.parse({ n, count: 3 }).count",
    ),
    ("events that use luxon", "import { DateTime } from 'luxon';", "DateTime.fromISO('2027-01-06').weekday"),
];

/// With the esbuild and the packages of the repository, which the current folder must be in.
fn bundle(entry: &str) -> Result<String> {
    let folder = std::env::current_dir()?;
    let esbuild = folder.ancestors().map(|it| it.join("node_modules/.bin/esbuild")).find(|it| it.exists());
    let mut esbuild = Command::new(esbuild.context("run this in the repository, after `npm ci`")?);
    esbuild.args(["--bundle", "--format=esm", "--sourcemap=inline", "--sources-content=false"]);
    let mut esbuild = esbuild.stdin(Stdio::piped()).stdout(Stdio::piped()).spawn()?;
    esbuild.stdin.take().expect("it is piped").write_all(entry.as_bytes())?;
    let output = esbuild.wait_with_output()?;
    ensure!(output.status.success(), "esbuild failed");
    Ok(String::from_utf8(output.stdout)?)
}

async fn deploy(probe: &Probe<'_>, program: &str, source: &str) -> Result<()> {
    probe.client.deploy(&probe.space, program, &json!({ "source": source })).await.map(drop)
}

pub async fn packages(probe: &Probe<'_>) -> Result<Vec<Timing>> {
    let mut timings = Vec::new();
    for (operation, imports, three) in PACKAGES {
        deploy(
            probe,
            "main",
            &bundle(&format!("{imports} export default {{ on: {{ go: (ctx, n) => {three} }} }}"))?,
        )
        .await?;
        let post = async |n| probe.expect_result("go", json!(n), 3).await;
        timings.push(probe.time(operation, async |_| for_each(0..probe.size, &post).await).await?);
    }
    Ok(timings)
}

/// No two variants have a function in common.
fn source(variant: u64, bytes: usize) -> String {
    let mut source = format!("export default {{ on: {{ go: (ctx, n) => n + {variant} }} }};\n");
    while source.len() < bytes {
        let n = source.len();
        source += &format!(
            "function rule{variant}_{n}(order, limits) {{
  const lines = order.lines.filter((line) => line.kind !== 'note' && line.amount > {variant});
  let total = 0;
  for (const line of lines) total += line.amount * (limits.rates[line.currency] ?? 1);
  if (total > limits.most + {n}) return {{ ok: false, reason: `${{order.id}} is over by ${{total - limits.most}}` }};
  return {{ ok: true, total, approvers: order.watchers.slice(0, 3).concat(limits.owner) }};
}}\n"
        );
    }
    source
}

pub async fn variants(probe: &Probe<'_>) -> Result<Vec<Timing>> {
    let mut timings = Vec::new();
    for (operation, bytes) in
        [("an event for each tiny source", 0), ("an event for each source of 200 KB", LARGE_SOURCE_BYTES)]
    {
        let place = |n: u64| (format!("{}-{}", probe.space, n % SPACES), format!("p{n}"));
        let deploy = async |n| {
            let (space, program) = place(n);
            probe.client.deploy(&space, &program, &json!({ "source": source(n, bytes) })).await.map(drop)
        };
        stream::iter(0..probe.size).map(Ok).try_for_each_concurrent(COMPILES_AT_ONCE, &deploy).await?;
        let post = async |n| {
            let (space, program) = place(n);
            probe.expect_result_of((&space, &program), "go", json!(1), n + 1).await
        };
        timings.push(probe.time(operation, async |_| for_each(0..probe.size, &post).await).await?);
    }
    Ok(timings)
}

pub async fn compute(probe: &Probe<'_>) -> Result<Vec<Timing>> {
    deploy(probe, "main", COMPUTE).await?;
    // `diffs` works in twenties.
    let (mut timings, size) = (Vec::new(), probe.size.next_multiple_of(20));
    for kind in ["sorting", "grouping", "patterns", "json", "cloning", "diffs", "maps", "dates"] {
        timings.push(
            probe
                .time(kind, async |_| probe.expect_result(kind, json!({ "size": size }), size).await)
                .await?,
        );
    }
    Ok(timings)
}
