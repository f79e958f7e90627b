//! What is timed with no events under way: deploys, and a listing after a purge.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::{Value, json};
use tokio::time::sleep;

use super::space::Space;
use crate::client::{Docs, Method, Request};

const PAUSE: Duration = Duration::from_millis(20);
const PAGE: u32 = 20;
const LISTINGS: usize = 51;

/// Deploys the tracker with so many of its indexes. Gives the time from the deploy's answer until a query has
/// counted every issue in each, or `None` if patience ends first.
pub async fn deploy(
    space: &Space,
    indexes: usize,
    release: u32,
    costly_steps: u32,
    patience: Duration,
) -> Result<Option<Duration>> {
    let source = include_str!("tracker.ts")
        .replace("INDEXES = 3", &format!("INDEXES = {indexes}"))
        .replace("COSTLY_STEPS = 0", &format!("COSTLY_STEPS = {costly_steps}"))
        .replace("RELEASE = 0", &format!("RELEASE = {release}"));
    let Space { client, name, size, .. } = space;
    client.deploy(name, "tracker", &json!({ "source": source })).await?;
    let query = space.counts();
    let began = Instant::now();
    while began.elapsed() < patience {
        if let Ok(answer) = client.send(client.itinerary(&query)(0), &query).await
            && !answer.is_retryable()
        {
            let expected = json!([release, vec![size.issues(); indexes]]);
            ensure!(answer.json::<Value>()?["result"] == expected, "{query}: {answer}, and not {expected}");
            return Ok(Some(began.elapsed()));
        }
        sleep(PAUSE).await;
    }
    Ok(None)
}

/// The time of a prefix's first page, before and after all but its last page is deleted.
pub async fn purge(space: &Space) -> Result<[Duration; 2]> {
    let count = space.size.issues() / 5;
    space.set_all(count + PAGE, trash_id).await?;
    let before = list(space, 0).await?;
    space.commit_all(count, |batch| json!({ "delete": batch.map(trash_id).collect::<Vec<_>>() })).await?;
    Ok([before, list(space, count).await?])
}

fn trash_id(number: u32) -> String {
    format!("trash/{number:08}")
}

/// The median time of a page, which must start with `first`.
async fn list(space: &Space, first: u32) -> Result<Duration> {
    let request =
        Request::in_space(Method::GET, &space.name, format_args!("docs?prefix=trash/&limit={PAGE}"));
    let mut times = Vec::new();
    for _ in 0..LISTINGS {
        let began = Instant::now();
        let page: Docs = space.client.call(&request).await?;
        times.push(began.elapsed());
        let ids: Vec<_> = page.docs.into_iter().map(|doc| doc.id).collect();
        ensure!(ids == Vec::from_iter((first..first + PAGE).map(trash_id)), "{request} gave {ids:?}");
    }
    times.sort();
    Ok(times[LISTINGS / 2])
}
