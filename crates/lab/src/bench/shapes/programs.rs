//! Programs that are large in one way.

use std::cell::Cell;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::{Value, json};

use super::Timing;
use super::probe::{Probe, for_each, sum_below};
use crate::client::Request;

/// A prime, so that steps of it visit items in no useful order and none twice.
const STRIDE: u64 = 7_919;
/// A sparse loop reads one in this many of its space's items.
const SPARSENESS: u64 = 20;
const PAGES: u64 = 30;
const POST_INTERVAL: Duration = Duration::from_millis(20);
const EFFECT_PATIENCE: Duration = Duration::from_secs(120);

/// Has a handler write a new number to `source`, and returns it.
async fn write_source(probe: &Probe<'_>, last: &Cell<u64>) -> Result<u64> {
    last.update(|last| last + 1);
    probe.expect_result("put", json!({ "id": "source", "value": last.get() }), ()).await?;
    Ok(last.get())
}

pub async fn chain(probe: &Probe<'_>) -> Result<Vec<Timing>> {
    probe.deploy_handlers(&probe.space).await?;
    let link = |n: u64| if n == 0 { "source".to_owned() } else { format!("@link-{n}/value") };
    for_each(1..probe.size + 1, async |n| {
        probe.deploy_sum(&format!("link-{n}"), json!({ "plus": 1, "id": link(n - 1) })).await.map(drop)
    })
    .await?;
    let last = Cell::new(0);
    let write =
        async |_| probe.expect_value(&link(probe.size), write_source(probe, &last).await? + probe.size).await;
    Ok(vec![
        probe.time("chain of derived values: a write", write).await?,
        probe.time_cold("chain of derived values: a write, cold", write).await?,
    ])
}

pub async fn fan(probe: &Probe<'_>) -> Result<Vec<Timing>> {
    probe.deploy_handlers(&probe.space).await?;
    for_each(0..probe.size, async |n| {
        probe.deploy_sum(&format!("leaf-{n}"), json!({ "plus": n, "id": "source" })).await.map(drop)
    })
    .await?;
    probe.deploy_sum("total", json!({ "plus": 0, "prefix": "@leaf-" })).await?;
    let last = Cell::new(0);
    let write = async |_| {
        let source = write_source(probe, &last).await?;
        probe.expect_value("@total/value", source * probe.size + sum_below(probe.size)).await
    };
    let unrelated = async |round: u64| {
        write_source(probe, &last).await?;
        probe.expect_result("put", json!({ "id": "other", "value": round }), ()).await
    };
    Ok(vec![
        probe.time("one write dirties all derived values", write).await?,
        probe.time_cold("one write dirties all derived values, cold", write).await?,
        probe.time("such a write, and then an unrelated event", unrelated).await?,
    ])
}

/// Writes `items/0` and on. The first `linked` of them form a list.
async fn load_items(probe: &Probe<'_>, count: u64, linked: u64) -> Result<()> {
    probe.deploy_handlers(&probe.space).await?;
    let next = |n: u64| Some((n + STRIDE) % linked).filter(|&next| next != 0).map(item_id);
    probe
        .load(count, |n| (item_id(n), json!({ "n": n, "next": next(n), "title": format!("Item {n:>80}") })))
        .await
}

fn item_id(n: u64) -> String {
    format!("items/{n}")
}

pub async fn cold_loop(probe: &Probe<'_>) -> Result<Vec<Timing>> {
    let count = probe.size;
    let read = async |stride: u64, total: u64| {
        let sum: u64 = (0..count).map(|n| n * stride % total).sum();
        probe.expect_result("loop", json!({ "count": count, "stride": stride, "total": total }), sum).await
    };
    let follow = async |_| probe.expect_result("follow", Value::Null, sum_below(count)).await;
    load_items(probe, count, count).await?;
    let mut timings = vec![
        probe.time("loop over documents: cached", async |_| read(1, count).await).await?,
        probe.time_cold("loop over documents: cold", async |_| read(1, count).await).await?,
        probe.time_cold("loop over documents: cold, a linked list", follow).await?,
    ];
    load_items(probe, SPARSENESS * count, count).await?;
    let sparse = async |_| read(STRIDE, SPARSENESS * count).await;
    timings.push(probe.time_cold("loop over documents: cold, one in twenty", sparse).await?);
    Ok(timings)
}

pub async fn array(probe: &Probe<'_>) -> Result<Vec<Timing>> {
    probe.deploy_handlers(&probe.space).await?;
    let row = |n: u64, bumps: u64| json!({ "n": n + bumps, "label": format!("Row {n:>60}") });
    let (middle, bumps) = (probe.size / 2, Cell::new(0));
    let table = || {
        let rows = (0..probe.size).map(|n| row(n, if n == middle { bumps.get() } else { 0 }));
        json!({ "rows": Value::from_iter(rows) })
    };
    probe.set([("table".to_owned(), table())]).await?;
    let scan = async |_| probe.expect_result("scan", Value::Null, sum_below(probe.size)).await;
    let bump = async |round| {
        bumps.set(round);
        probe.expect_result("bump", middle.into(), middle + round).await
    };
    let timings = vec![
        probe.time("array: scanned whole", scan).await?,
        probe.time("array: one element changed", bump).await?,
    ];
    probe.expect_value("table", table()).await.map(|()| timings)
}

pub async fn effects(probe: &Probe<'_>) -> Result<Vec<Timing>> {
    let targets: Vec<_> = (0..=probe.size).map(|n| format!("{}-{n}", probe.space)).collect();
    probe.deploy_handlers(&probe.space).await?;
    for_each(0..probe.size + 1, async |n| probe.deploy_handlers(&targets[n as usize]).await).await?;
    let scatter = async |targets: &[String], each: u64, round: u64| {
        probe.expect_result("scatter", json!({ "targets": targets, "each": each }), ()).await?;
        let arrival = async |n| await_tally(probe, &targets[n as usize], round, each).await;
        for_each(0..targets.len() as u64, arrival).await
    };
    let (one, many) = targets.split_at(1);
    Ok(vec![
        probe.time("effects of one run: to one space", async |n| scatter(one, probe.size, n).await).await?,
        probe.time("effects of one run: each to its own space", async |n| scatter(many, 1, n).await).await?,
    ])
}

/// Other posts to the space go on meanwhile, and none of them may be refused.
pub async fn job(probe: &Probe<'_>) -> Result<Vec<Timing>> {
    probe.deploy_handlers(&probe.space).await?;
    probe.deploy_inbox().await?;
    let pages_done = Cell::new(0);
    let job = async |posts: u64| {
        for _ in 0..posts {
            probe.expect_result("page", json!({ "left": PAGES / posts, "each": probe.size }), ()).await?;
        }
        pages_done.update(|pages| pages + PAGES);
        await_tally(probe, &probe.space, pages_done.get(), probe.size).await
    };
    let other = Request::event(&probe.space, "main", "put").json(&json!({ "id": "other", "value": 1 }));
    let others = async || loop {
        let response = probe.client.send(probe.client.next_node(), &other).await?;
        ensure!(response.status != 429, "a post beside the job was refused: {response}");
        tokio::time::sleep(POST_INTERVAL).await;
    };
    let beside_others = async |posts| {
        tokio::select! {
            ended = job(posts) => ended,
            failed = others() => failed,
        }
    };
    Ok(vec![
        probe.time("job: a client posts each page", async |_| beside_others(PAGES).await).await?,
        probe.time("job: each page sends the next", async |_| beside_others(1).await).await?,
    ])
}

async fn await_tally(probe: &Probe<'_>, space: &str, rounds: u64, each: u64) -> Result<()> {
    let tokens = (0..rounds).flat_map(|_| 0..each as u32);
    let digest = tokens.fold(0u32, |digest, token| digest.wrapping_mul(16_777_619).wrapping_add(token));
    let count = rounds * each;
    let start = Instant::now();
    loop {
        let tally = probe.client.get(space, "tally").await?;
        if tally["count"].as_u64() >= Some(count) || start.elapsed() > EFFECT_PATIENCE {
            let expected = json!({ "count": count, "digest": digest });
            ensure!(tally == expected, "{space} has handled {tally}, not {expected}");
            return Ok(());
        }
        tokio::time::sleep(start.elapsed() / 10).await;
    }
}

pub async fn large_space(probe: &Probe<'_>) -> Result<Vec<Timing>> {
    load_items(probe, probe.size, probe.size).await?;
    let sum = sum_below(probe.size);
    let list = async |_| probe.expect_result("list", Value::Null, sum).await;
    let mut timings = vec![
        probe.time("space: listed by a handler", list).await?,
        probe.time_cold("space: listed by a handler, cold", list).await?,
    ];
    probe.deploy_sum("total", json!({ "plus": 0, "prefix": "items/" })).await?;
    let put = async |id: &str, n: u64| probe.expect_result("put", json!({ "id": id, "value": n }), ()).await;
    let by_handler = async |round| {
        put("items/0", round).await?;
        probe.expect_value("@total/value", sum + round).await
    };
    let by_client = async |round: u64| {
        probe.set([(item_id(0), round.into())]).await?;
        probe.expect_value("@total/value", sum + round).await
    };
    timings.extend([
        probe.time("space: a handler writes under a derived sum", by_handler).await?,
        probe.time("space: a client writes under a derived sum", by_client).await?,
        probe
            .time("space: a handler writes beside that sum", async |round| put("other", round).await)
            .await?,
    ]);
    Ok(timings)
}
