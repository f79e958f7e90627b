//! A change feed of all spaces, with one consumer that keeps up, and then is away for a stage.

use std::collections::{BTreeMap, BTreeSet};
use std::mem::take;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::{Duration, Instant};

use anyhow::{Result, bail, ensure};
use serde_json::json;
use serde_json::value::RawValue;
use tidewell_model::ids::hash_of_name;
use tidewell_model::{HashMap, Seq, Text};
use tokio::task::{JoinSet, block_in_place};
use tokio::time::{sleep, timeout};

use super::Finding;
use crate::bench::{Latency, Plan, Run, Stage};
use crate::client::{ChangePage, Client, Pages};

const FEED: &str = "bench";
const WAIT: Duration = Duration::from_secs(1);
/// A write to one of so many spaces is timed at each interval, from its request until the consumer has it.
const PROBED_SPACES: u32 = 256;
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
const PROBES: &str = "feed-probe-";
/// The consumer keeps a copy of one space in so many, to be checked.
const SAMPLED_ONE_IN: u64 = 8;
/// Each reading that is to catch up gets so many times the length of a stage.
const LONGEST_IN_STAGES: u32 = 2;
const LEAST_PATIENCE: Duration = Duration::from_secs(20);

/// What a consumer has done since this was last taken.
#[derive(Default)]
struct Work {
    pages: u64,
    changes: u64,
    bytes: u64,
    /// With pages that had come, as against waiting for them.
    busy: Duration,
}

struct Consumer {
    client: Client,
    cursor: String,
    /// Probes hold the microseconds since then.
    start: Instant,
    seqs: HashMap<Text, Seq>,
    /// The hash of each document's value.
    copies: BTreeMap<Text, BTreeMap<Text, u64>>,
    lags: Latency,
    work: Work,
}

impl Consumer {
    /// Says whether more follow.
    fn take_page(&mut self, text: &[u8]) -> Result<bool> {
        let began = Instant::now();
        let ChangePage::<&RawValue> { changes, next, more } = serde_json::from_slice(text)?;
        self.cursor = next;
        self.work.pages += 1;
        self.work.changes += changes.len() as u64;
        self.work.bytes += text.len() as u64;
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
        self.work.busy += began.elapsed();
        Ok(more)
    }

    /// With a `wait`, it never ends.
    async fn read(&mut self, wait: Duration) -> Result<()> {
        loop {
            let mut pages = Pages::new(&self.client, FEED, &self.cursor, wait);
            while let Some(text) = pages.after(&self.cursor).await.transpose()? {
                if !block_in_place(|| self.take_page(&text))? && wait.is_zero() {
                    return Ok(());
                }
            }
        }
    }

    /// Returns for how many seconds it has read, and whether it has caught up.
    async fn catch_up(&mut self, patience: Duration) -> Result<(f64, bool)> {
        let began = Instant::now();
        let outcome = timeout(patience, self.read(Duration::ZERO)).await.ok().transpose()?;
        Ok((began.elapsed().as_secs_f64(), outcome.is_some()))
    }

    /// Once nothing changes any more, and it has caught up.
    async fn check(&mut self, run: &Run) -> Result<()> {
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

/// A run that is ended early has still told these.
fn tell(findings: &[Finding]) {
    findings.iter().for_each(|it| eprintln!("{}: {it}", it.name));
}

/// The stages without a feed come first and last, so that a drift of the machine counts on both sides.
pub async fn measure(run: &Arc<Run>, plan: Plan) -> Result<Vec<Stage>> {
    let named = |what: &str| Plan { name: format!("{}, {what}", plan.name), ..plan.clone() };
    let before = run.stage(named("before the feed")).await?;
    run.settle().await?;

    let (client, start) = (run.client.apart(), Instant::now());
    client.add_change_feed(FEED, "", Duration::from_secs(86_400)).await?;
    let (cursor, seqs, copies, lags, work) = Default::default();
    let mut consumer = Consumer { client: client.clone(), cursor, start, seqs, copies, lags, work };
    let away = plan.warm_up + plan.duration;
    let patience = (LONGEST_IN_STAGES * away).max(LEAST_PATIENCE);
    let (took, has_state) = consumer.catch_up(patience).await?;
    let state = take(&mut consumer.work);
    let mut findings = vec![
        Finding::new("state read at", state.changes as f64 / took, " documents/s"),
        Finding::new("which is", state.bytes as f64 / took / 1e6, " MB/s"),
    ];
    tell(&findings);
    if !has_state {
        run.client.remove_change_feed(FEED).await?;
        bail!("the state was not read in {patience:?}: give a lower --doc-scale or a longer --duration");
    }

    // Tasks of their own, so that no page delays the generator.
    let (stop, stopped) = tokio::sync::oneshot::channel::<()>();
    let following = tokio::spawn(async move {
        tokio::select! {
            failed = consumer.read(WAIT) => failed?,
            failed = probe(client, start) => failed?,
            _ = stopped => {}
        }
        anyhow::Ok(consumer)
    });
    let mut followed = run.stage(named("with a feed and its consumer")).await?;
    drop(stop);
    let mut consumer = following.await??;
    let (seconds, kept_up) = (away.as_secs_f64(), take(&mut consumer.work));
    findings.extend([
        Finding::new("changes", kept_up.changes as f64 / seconds, "/s"),
        Finding::new("their JSON", kept_up.bytes as f64 / seconds / 1e6, " MB/s"),
        Finding::count("cursor's length", consumer.cursor.len() as u64),
        Finding::new("behind, median", consumer.lags.quantile(0.5), " ms"),
        Finding::new("behind, p99", consumer.lags.quantile(0.99), " ms").at_most(1_000.0),
        Finding::new("behind, at most", consumer.lags.quantile(1.0), " ms"),
    ]);
    tell(&findings[2..]);
    consumer.catch_up(patience).await?;
    let changes_in_a_stage = kept_up.changes + take(&mut consumer.work).changes;

    let absence = Plan {
        duration: plan.duration + patience,
        stop: Arc::default(),
        ..named("while the consumer is away and returns")
    };
    let stop = absence.stop.clone();
    let returning = tokio::spawn(async move {
        sleep(away).await;
        let outcome = consumer.catch_up(patience).await;
        stop.store(true, Ordering::Relaxed);
        outcome.map(|outcome| (consumer, outcome))
    });
    let mut absent = run.stage(absence).await?;
    let (mut consumer, (took, has_caught_up)) = returning.await??;
    let Work { pages, changes, bytes, busy } = take(&mut consumer.work);
    let stages_read =
        if has_caught_up { 1.0 + took / seconds } else { changes as f64 / changes_in_a_stage as f64 };
    absent.findings = vec![
        Finding::new("away for", seconds, " s"),
        Finding::new("caught up in", has_caught_up.then_some(took), " s"),
        Finding::new("it read", stages_read * seconds / took, " times the rate").at_least(3.0),
        Finding::new("which was", bytes as f64 / took / 1e6, " MB/s"),
        Finding::new("a page had", bytes as f64 / pages as f64 / 1e6, " MB"),
        Finding::new("one came every", 1e3 * took / pages as f64, " ms"),
        Finding::new("it was busy for", 100.0 * busy.as_secs_f64() / took, "% of the time"),
    ];
    tell(&absent.findings);
    run.settle().await?;
    let (_, is_current) = consumer.catch_up(patience).await?;
    if is_current {
        consumer.check(run).await?;
    }
    absent.findings.push(Finding::new("copies checked", is_current.then_some(1.0), "").at_least(1.0));
    run.client.remove_change_feed(FEED).await?;

    let after = run.stage(named("after the feed")).await?;
    let cpu = |stage: &Stage| Some(stage.per_event.as_ref()?.cpu_micros);
    let more = || Some(100.0 * (2.0 * cpu(&followed)? / (cpu(&before)? + cpu(&after)?) - 1.0));
    findings.push(Finding::new("more CPU", more(), "%").at_most(10.0));
    followed.findings = findings;
    Ok(vec![before, followed, absent, after])
}
