//! Waiting for the cluster to finish its work, and checking all that it holds.

use std::sync::Arc;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use serde_json::json;

use super::Run;
use super::progress::Progress;
use super::setup::LOADED;
use super::workload::{Document, Found, History};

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

    /// Checks every result, document and derived value against all that was accepted. Ends the run.
    pub async fn check(self: Arc<Self>) -> Result<()> {
        self.settle().await?;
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

        history.check_seqs()?;
        self.workload.check(history, &mut found)?;
        self.workload.library(history.space).try_for_each(|document| found.take(document))?;
        found.take(Document { id: LOADED.into(), text: "true".into() })?;
        found.finish()
    }
}
