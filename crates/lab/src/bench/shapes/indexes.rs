//! Writes under an index, whose cost must not follow the number of documents.

use std::cell::Cell;
use std::time::Instant;

use anyhow::Result;
use serde_json::{Value, json};

use super::Timing;
use super::probe::{Probe, for_each};

const SOURCE: &str = include_str!("../programs/indexed.ts");
/// A prime, so that in a large space each write is to a document that is not cached.
const STRIDE: u64 = 7_919;
const CROWD: u64 = 1_000;

pub async fn index(probe: &Probe<'_>) -> Result<Vec<Timing>> {
    let id = |n: u64| format!("issues/{}", n % probe.size);
    probe.load(probe.size, |n| (id(n), json!({ "team": n % 10, "open": n % 3 == 0, "points": 0 }))).await?;
    let (began, raised, added) = (Instant::now(), Cell::new(0), Cell::new(0));
    probe.client.deploy(&probe.space, "main", &json!({ "source": SOURCE })).await?;
    let page = async |_| probe.expect_result("page", Value::Null, 10.min((probe.size + 6) / 10)).await;
    page(0).await?;
    let ms = began.elapsed().as_secs_f64() * 1e3;
    let built = Timing {
        operation: "index: built",
        size: probe.size,
        rounds: 1,
        median_ms: ms,
        max_ms: ms,
        cpu_ms: None,
    };
    super::evict(probe.client, &probe.space).await?;
    let raise = async |_| {
        raised.update(|count| count + 1);
        probe.expect_result("raise", json!([id(raised.get() * STRIDE)]), ()).await
    };
    let add = async |_| {
        added.update(|count| count + 1);
        probe.expect_result("add", format!("{}-{}", id(added.get() * STRIDE), added.get()).into(), ()).await
    };
    let check = async || {
        probe
            .expect_value("@main/totals", json!([probe.size + added.get(), raised.get() + added.get()]))
            .await
    };
    let write = async |count| {
        for_each(0..count, raise).await?;
        check().await
    };
    let insert = async |_| {
        for_each(0..CROWD, add).await?;
        check().await
    };
    Ok(vec![
        built,
        probe.time("index: a write, and a read of its sum", async |_| write(1).await).await?,
        probe.time("index: 1,000 writes, and a read of their sum", async |_| write(CROWD).await).await?,
        probe.time_cold("index: a write, and a read of its sum, cold", async |_| write(1).await).await?,
        probe.time("index: a page of ten", page).await?,
        probe.time("index: 1,000 new documents, and such a read", insert).await?,
    ])
}
