//! Each node keeps the last quarter of an hour of its own traffic, and any can add up all nodes' when it is asked to.

mod survey;

use std::sync::Arc;
use std::time::Duration;

use tidewell_model::traffic::{STEP, Tally};

pub(crate) use self::survey::Surveyor;
use crate::switchboard::Switchboard;
use crate::usage::process_cpu_time;

pub(crate) async fn keep_history(switchboard: Arc<Switchboard>) {
    let (parts, step) = (switchboard.parts(), Duration::from_millis(STEP));
    // It makes up for the ticks that a pause has missed, so the older steps keep their true age.
    let mut ticks = tokio::time::interval_at(tokio::time::Instant::now() + step, step);
    let mut before = Tally::default();
    loop {
        ticks.tick().await;
        let store = parts.duty.store.as_ref().map(|store| store.readings().counters);
        let totals = Tally {
            events: store.map_or(0, |counters| counters.events_done),
            cpu_ms: process_cpu_time().as_millis() as u64,
            ..parts.gateway.tally()
        };
        parts.surveyor.add_step(totals.combine(before, u64::saturating_sub));
        before = totals.combine(before, u64::max);
    }
}
