//! Waiting for the cluster to finish its work, and checking all that it holds.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde::Deserialize;
use serde_json::json;
use serde_json::value::RawValue;

use super::Run;
use super::progress::Progress;
use super::setup::LOADED;
use super::workload::{Document, Found, History, Timers};
use crate::client::{Doc, Method, Request};

const STATUSES_AT_ONCE: usize = 128;
const SPACES_AT_ONCE: usize = 32;
const POLL: Duration = Duration::from_millis(50);
/// How long a space's backlog may fail to shrink.
const PATIENCE: Duration = Duration::from_secs(120);

impl Run {
    /// Waits until no space has pending events or effects. All posts must have been answered.
    pub async fn settle(self: &Arc<Self>) -> Result<()> {
        // After the first pass every effect has been accepted, and after the second, handled.
        for _ in 0..2 {
            let spaces = 0..self.workload.spaces().count;
            self.for_each(spaces, STATUSES_AT_ONCE, |run, space| async move {
                run.settle_space(&run.space_name(space)).await
            })
            .await?;
        }
        Ok(())
    }

    pub(super) async fn settle_space(&self, name: &str) -> Result<()> {
        let (mut least, mut since) = (u64::MAX, Instant::now());
        loop {
            let status = self.client.status(name).await?;
            match status.pending_events + status.pending_effects {
                0 => return Ok(()),
                pending if pending < least => (least, since) = (pending, Instant::now()),
                _ => ensure!(since.elapsed() < PATIENCE, "{name} is stuck: {status:?}"),
            }
            tokio::time::sleep(POLL).await;
        }
    }

    /// Waits until the timers that are still wanted have fired, and for all that is then under way.
    pub(super) async fn settle_timers(self: &Arc<Self>, timers: Timers) -> Result<()> {
        let wait = |run: Arc<Self>, space| async move {
            let (name, since) = (run.space_name(space), Instant::now());
            while let Some(count @ 1..) = run.client.get(&name, timers.waiting).await?.as_u64() {
                ensure!(since.elapsed() < PATIENCE, "{count} timers of {name} have not fired");
                tokio::time::sleep(POLL).await;
            }
            Ok(())
        };
        self.for_each(0..self.workload.spaces().count, STATUSES_AT_ONCE, wait).await?;
        self.settle().await
    }

    /// Checks every result, document and derived value against all that was accepted. Ends the run.
    pub async fn check(self: Arc<Self>) -> Result<()> {
        self.settle().await?;
        if let Some(timers) = self.workload.timers() {
            // Those that were cancelled get the time to fire wrongly.
            tokio::time::sleep(timers.longest).await;
            self.settle_timers(timers).await?;
        }
        let records = self.records.iter().map(|records| std::mem::take(&mut *records.lock())).collect();
        let progress = Arc::new(Progress::new("checking spaces", self.workload.spaces().count.into()));
        let check = |run: Arc<Self>, history: History| {
            let progress = progress.clone();
            async move {
                let checked = run.check_space(&history).await.map(|()| progress.advance(1));
                checked.with_context(|| format!("checking {}", run.space_name(history.space)))
            }
        };
        self.for_each(History::of_all(records), SPACES_AT_ONCE, check).await?;
        progress.finish();
        Ok(())
    }

    async fn check_space(&self, history: &History) -> Result<()> {
        let name = self.space_name(history.space);
        let failures = self.client.failures(&name).await?;
        ensure!(failures.is_empty(), "an event or effect failed: {}", json!(failures[0]));

        let mut found = Found::default();
        found.extend(self.client.list_as(&name, "").await?);
        let programs = self.workload.programs(history.space);
        let derived: Vec<_> = programs
            .iter()
            .filter_map(|program| Some(format!("@{}/{}", program.name, program.derived?)))
            .collect();
        if !derived.is_empty() {
            found.extend(self.client.read_as(&name, &derived).await?.docs);
        }
        if let Some(path) = self.workload.audit() {
            #[derive(Deserialize)]
            struct Answer {
                result: Box<RawValue>,
            }
            let query = Request::in_space(Method::POST, &name, path).body("null");
            let Answer { result } = self.client.call(&query).await?;
            found.extend(vec![Doc { id: path.into(), version: 0, value: result, error: None }]);
        }

        history.check_seqs()?;
        self.workload.check(history, &mut found)?;
        self.workload.library(history.space).try_for_each(|document| found.take(document))?;
        found.take(Document { id: LOADED.into(), text: "true".into() })?;
        found.finish()
    }
}
