//! A change feed of all spaces, with one consumer that keeps up, and then is away for a stage.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use serde_json::json;
use serde_json::value::RawValue;
use tidewell_model::ids::hash_of_name;
use tidewell_model::{HashMap, Seq, Text};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::Finding;
use crate::bench::{Latency, Plan, Run, Stage};
use crate::client::{ChangePage, Client, Request};

const FEED: &str = "bench";
const WAIT: Duration = Duration::from_secs(1);
/// A write to one of so many spaces is timed at each interval, from its request until the consumer has it.
const PROBED_SPACES: u32 = 256;
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
const PROBES: &str = "feed-probe-";
/// The consumer keeps a copy of one space in so many, to be checked.
const SAMPLED_ONE_IN: u64 = 8;
/// For a consumer that gains on the changes too slowly.
const LONGEST_IN_DURATIONS: u32 = 10;

struct Consumer {
    client: Client,
    cursor: String,
    /// Probes hold the microseconds since then.
    start: Instant,
    seqs: HashMap<Text, Seq>,
    /// The hash of each document's value.
    copies: BTreeMap<Text, BTreeMap<Text, u64>>,
    lags: Latency,
    changes: u64,
    bytes: u64,
}

impl Consumer {
    /// Says whether more follow.
    async fn take_page(&mut self, wait: Duration) -> Result<bool> {
        let reply =
            self.client.send_retrying(&Request::changes(FEED, &self.cursor, wait, "")).await?.success()?;
        let ChangePage::<&RawValue> { changes, next, more } = serde_json::from_slice(&reply.body)?;
        (self.cursor, self.changes, self.bytes) =
            (next, self.changes + changes.len() as u64, self.bytes + reply.body.len() as u64);
        for change in changes {
            ensure!(!change.reset, "a consumer that is not too far behind got {change:?}");
            let last = self.seqs.insert(change.space.clone(), change.seq);
            ensure!(last <= Some(change.seq), "{change:?} follows the seq {last:?}");
            if let Some(sent) = change.value.filter(|_| change.space.starts_with(PROBES) && !change.state) {
                self.lags
                    .record(self.start.elapsed().saturating_sub(Duration::from_micros(sent.get().parse()?)));
            }
            if hash_of_name(&change.space).is_multiple_of(SAMPLED_ONE_IN) {
                let copy = self.copies.entry(change.space).or_default();
                match change.value {
                    Some(value) => copy.insert(change.id, hash_of_name(value.get())),
                    None => copy.remove(&change.id),
                };
            }
        }
        Ok(more)
    }

    /// Returns how long that took.
    async fn catch_up(&mut self) -> Result<Duration> {
        let began = Instant::now();
        while self.take_page(Duration::ZERO).await? {}
        Ok(began.elapsed())
    }

    async fn follow(&mut self) -> Result<()> {
        loop {
            self.take_page(WAIT).await?;
        }
    }

    /// Once nothing changes any more.
    async fn check(&mut self, run: &Run) -> Result<()> {
        self.catch_up().await?;
        let names = (0..run.workload.spaces().count).map(|space| Text::from(run.space_name(space)));
        let sampled = names.filter(|name| hash_of_name(name).is_multiple_of(SAMPLED_ONE_IN));
        for space in BTreeSet::from_iter(sampled.chain(self.copies.keys().cloned())) {
            let docs = self.client.list_as::<Option<Box<RawValue>>>(&space, "").await?;
            let stored =
                docs.into_iter().filter_map(|doc| Some((Text::from(doc.id), hash_of_name(doc.value?.get()))));
            let copy = self.copies.remove(&space).unwrap_or_default();
            ensure!(copy == stored.collect(), "the consumer's copy of {space} differs from its documents");
        }
        Ok(())
    }
}

async fn probe(client: Client, start: Instant) -> Result<()> {
    let (mut writes, tag) = (JoinSet::new(), rand::random::<u32>());
    for number in 0u32.. {
        let (client, body) =
            (client.clone(), json!({ "set": { "sent": start.elapsed().as_micros() as u64 } }));
        let space = format!("{PROBES}{}", number % PROBED_SPACES);
        writes.spawn(async move { client.commit(&space, &body, &format!("{tag}-{number}")).await });
        sleep(PROBE_INTERVAL).await;
        while let Some(written) = writes.try_join_next() {
            written??;
        }
    }
    Ok(())
}

/// The stages without a feed come first and last, so that a drift of the machine counts on both sides.
pub async fn measure(run: &Arc<Run>, plan: Plan) -> Result<Vec<Stage>> {
    let named = |what: &str| Plan { name: format!("{}, {what}", plan.name), ..plan.clone() };
    let before = run.stage(named("before the feed")).await?;
    run.settle().await?;

    let (client, start) = (run.client.apart(), Instant::now());
    client.add_change_feed(FEED, "", Duration::from_secs(86_400)).await?;
    let (cursor, seqs, copies, lags, changes, bytes) = Default::default();
    let mut consumer = Consumer { client: client.clone(), cursor, start, seqs, copies, lags, changes, bytes };
    let took = consumer.catch_up().await?.as_secs_f64();
    let mut findings = vec![
        Finding::new("state read at", std::mem::take(&mut consumer.changes) as f64 / took, " documents/s"),
        Finding::new("which is", std::mem::take(&mut consumer.bytes) as f64 / took / 1e6, " MB/s"),
    ];

    // Tasks of their own, so that no page delays the generator.
    let (stop, stopped) = tokio::sync::oneshot::channel::<()>();
    let following = tokio::spawn(async move {
        tokio::select! {
            failed = consumer.follow() => failed?,
            failed = probe(client, start) => failed?,
            _ = stopped => {}
        }
        anyhow::Ok(consumer)
    });
    let mut followed = run.stage(named("with a feed and its consumer")).await?;
    drop(stop);
    let mut consumer = following.await??;
    let seconds = (plan.warm_up + plan.duration).as_secs_f64();
    findings.extend([
        Finding::new("changes", consumer.changes as f64 / seconds, "/s"),
        Finding::new("their JSON", consumer.bytes as f64 / seconds / 1e6, " MB/s"),
        Finding::count("cursor's length", consumer.cursor.len() as u64),
        Finding::new("behind, median", consumer.lags.quantile(0.5), " ms"),
        Finding::new("behind, p99", consumer.lags.quantile(0.99), " ms").at_most(1_000.0),
        Finding::new("behind, at most", consumer.lags.quantile(1.0), " ms"),
    ]);
    consumer.catch_up().await?;

    let (away, longest) = (plan.warm_up + plan.duration, LONGEST_IN_DURATIONS * plan.duration);
    let absence = Plan {
        duration: away + longest,
        stop: Arc::default(),
        ..named("while the consumer is away and returns")
    };
    let stop = absence.stop.clone();
    let returning = tokio::spawn(async move {
        sleep(away).await;
        let took = timeout(longest, consumer.catch_up()).await.ok().transpose();
        stop.store(true, Ordering::Relaxed);
        took.map(|took| (consumer, took))
    });
    let mut absent = run.stage(absence).await?;
    let (mut consumer, took) = returning.await??;
    absent.findings = vec![
        Finding::new("away for", away.as_secs_f64(), " s"),
        Finding::new("caught up in", took.map(|it| it.as_secs_f64()), " s"),
        Finding::new("it read", took.map(|it| (away + it).div_duration_f64(it)), " times the rate")
            .at_least(3.0),
    ];
    run.settle().await?;
    consumer.check(run).await?;
    run.client.remove_change_feed(FEED).await?;

    let after = run.stage(named("after the feed")).await?;
    let cpu = |stage: &Stage| Some(stage.per_event.as_ref()?.cpu_micros);
    let more = || Some(100.0 * (2.0 * cpu(&followed)? / (cpu(&before)? + cpu(&after)?) - 1.0));
    findings.push(Finding::new("more CPU", more(), "%").at_most(10.0));
    followed.findings = findings;
    Ok(vec![before, followed, absent, after])
}
