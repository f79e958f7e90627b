//! The requests that run no handler.

use std::cell::{Cell, RefCell};

use anyhow::{Context, Result, ensure};
use serde_json::{Value, json};

use super::Timing;
use super::probe::{Probe, SUM, for_each};
use crate::client::{Doc, Docs, Method, Request};

const PAGE: usize = 100;
/// The large document has this many bytes for each unit of size.
const DOCUMENT_BYTES: usize = 100;

pub async fn direct(probe: &Probe<'_>) -> Result<Vec<Timing>> {
    let (client, space) = (probe.client, &probe.space);
    let ids: Vec<_> = (0..probe.size).map(|n| format!("notes/{n:06}")).collect();
    let edition = Cell::new(0);
    let note = |id: &str| json!({ "edition": edition.get(), "text": format!("{id:>200}") });
    let commit = async |round| {
        edition.set(round);
        probe.set(ids.iter().map(|id| (id.clone(), note(id)))).await
    };
    let check = |docs: Vec<Doc>, ids: &[String]| {
        ensure!(
            docs.iter().map(|doc| &doc.id).eq(ids),
            "{} documents came for {} ids",
            docs.len(),
            ids.len()
        );
        docs.iter().try_for_each(|doc| {
            ensure!(doc.value == note(&doc.id), "{} is {}", doc.id, doc.value);
            Ok(())
        })
    };
    let (middle, rest) = ids[ids.len() / 2..].split_first().context("the size is at least 1")?;
    let page = Request::in_space(Method::GET, space, format!("docs?after={middle}&limit={PAGE}"));
    let list_page = async |_| check(client.call::<Docs>(&page).await?.docs, &rest[..rest.len().min(PAGE)]);
    let large = Value::from("x".repeat(DOCUMENT_BYTES * ids.len()));
    Ok(vec![
        probe.time("direct: commit all documents", commit).await?,
        probe
            .time("direct: read all by id", async |_| check(client.read(space, &ids).await?.docs, &ids))
            .await?,
        probe.time("direct: list all", async |_| check(client.list(space, "notes/").await?, &ids)).await?,
        probe.time("direct: list 100 of them", list_page).await?,
        probe
            .time("direct: read one of them", async |_| probe.expect_value(middle, note(middle)).await)
            .await?,
        probe
            .time("direct: write size x 100 B", async |_| probe.set([("large".into(), large.clone())]).await)
            .await?,
        probe
            .time("direct: read size x 100 B", async |_| probe.expect_value("large", large.clone()).await)
            .await?,
    ])
}

pub async fn deploy(probe: &Probe<'_>) -> Result<Vec<Timing>> {
    let (client, space) = (probe.client, &probe.space);
    let functions: String =
        (0..probe.size).map(|n| format!("export const f{n} = (x: number): number => x + {n};\n")).collect();
    let large_source = async |round: u64| {
        let last = probe.size - 1;
        let source = format!("{functions}export default {{ derive: {{ value: () => f{last}({round}) }} }};");
        client.deploy(space, "large", &json!({ "source": source })).await?;
        probe.expect_value("@large/value", last + round).await
    };
    let mut timings = vec![probe.time("deploy: a source of that many functions", large_source).await?];

    let code = RefCell::new(String::new());
    let install = async |program: u64, plus: u64| {
        let config = json!({ "plus": plus, "id": "absent" });
        probe.deploy_sum(&format!("sum-{program}"), config).await.map(|hash| drop(code.replace(hash)))
    };
    for_each(0..probe.size, async |n| install(n, 0).await).await?;
    let one = async |round| {
        install(0, round).await?;
        probe.expect_value("@sum-0/value", round).await
    };
    timings.push(probe.time("deploy: one among that many programs", one).await?);

    install(0, 0).await?;
    probe.client.deploy(space, "total", &total_of_sums()).await?;
    let upgrade = async |round: u64| {
        let source = SUM.replace("return plus +", &format!("return {round} + plus +"));
        let body = json!({ "from": code.take(), "source": source });
        let reply: Value =
            client.call(&Request::in_space(Method::POST, space, "upgrade").json(&body)).await?;
        code.replace(reply["code"].as_str().with_context(|| format!("no code in {reply}"))?.to_owned());
        probe.expect_value("@total/value", round * probe.size).await
    };
    timings.push(probe.time("deploy: upgrade all those programs", upgrade).await?);
    Ok(timings)
}

/// Under a source of its own, so that upgrades leave it alone.
fn total_of_sums() -> Value {
    json!({ "source": format!("{SUM}\n"), "config": { "plus": 0, "prefix": "@sum-" } })
}
