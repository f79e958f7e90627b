//! Gives a new cluster the keys, outcomes and pairs of spaces that a day would leave, at its usual retention.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use serde_json::{Value, json};

use super::Run;
use super::progress::Progress;
use crate::client::{Method, Request};

const HOUR_MS: u64 = 3_600_000;
/// Keys are kept by periods of this length.
const PERIOD_MS: u64 = 6 * HOUR_MS;
/// The age of a shard at which its first period is dropped.
const FIRST_EXPIRY_MS: u64 = PERIOD_MS + 27 * HOUR_MS;
const EVENTS_PER_REQUEST: u64 = 2_000;
const SPACES_AT_ONCE: usize = 48;

impl Run {
    /// Spreads the events evenly over the spaces, and over the time up to the first expiry.
    pub async fn age(self: &Arc<Self>, events: u64) -> Result<()> {
        let spaces = self.workload.spaces();
        let progress = Arc::new(Progress::new("ageing", events));
        for age in (0..FIRST_EXPIRY_MS).step_by(PERIOD_MS as usize) {
            let share = PERIOD_MS.min(FIRST_EXPIRY_MS - age) as f64 / FIRST_EXPIRY_MS as f64;
            let each = (events as f64 * share / f64::from(spaces.count)).ceil() as u64;
            for done in (0..each).step_by(EVENTS_PER_REQUEST as usize) {
                let events = EVENTS_PER_REQUEST.min(each - done);
                self.inject_everywhere(json!({ "ms": age, "events": events })).await?;
                progress.advance(events * u64::from(spaces.count));
            }
        }
        self.inject_everywhere(json!({ "prefix": spaces.prefix(), "partners": spaces.count })).await?;
        progress.finish();
        Ok(())
    }

    pub async fn expire_in(self: &Arc<Self>, time: Duration) -> Result<()> {
        self.inject_everywhere(json!({ "ms": FIRST_EXPIRY_MS.saturating_sub(time.as_millis() as u64) })).await
    }

    async fn inject_everywhere(self: &Arc<Self>, fault: Value) -> Result<()> {
        let inject = |run: Arc<Self>, space| {
            let mut fault = fault.clone();
            (fault["kind"], fault["space"]) = ("age".into(), run.space_name(space).into());
            async move {
                let request = Request::new(Method::POST, "/v1/faults").json(&fault);
                run.client.send_retrying(&request).await?.success().map(drop)
            }
        };
        self.for_each(0..self.workload.spaces().count, SPACES_AT_ONCE, inject).await
    }
}
