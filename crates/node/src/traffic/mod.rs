//! Each node keeps the last quarter of an hour of its own traffic and troubles, and any can gather all nodes' when it is asked to.

mod past;
mod survey;
mod troubles;

use std::sync::Arc;
use std::time::Duration;

use tidewell_model::traffic::{STEP, Tally};
use tokio::time::{Instant, interval_at};

use self::past::Step;
pub(crate) use self::survey::Surveyor;
use self::troubles::Lookout;
use crate::clock::Clock;
use crate::switchboard::Switchboard;
use crate::usage::process_cpu_time;

const LOOKS_IN_A_STEP: u32 = 10;

pub(crate) async fn keep_history(switchboard: Arc<Switchboard>, clock: Clock) {
    let (parts, step) = (switchboard.parts(), Duration::from_millis(STEP));
    // It makes up for the ticks that a pause has missed, so the older steps keep their true age.
    let mut ticks = interval_at(Instant::now() + step / LOOKS_IN_A_STEP, step / LOOKS_IN_A_STEP);
    let (mut before, mut lookout) = (Tally::default(), Lookout::default());
    let mut began = clock.now().wall;
    loop {
        for _ in 0..LOOKS_IN_A_STEP {
            lookout.look(parts, ticks.tick().await.elapsed());
        }
        let store = parts.duty.store.as_ref().map(|store| store.readings().counters);
        let totals = Tally {
            events: store.map_or(0, |counters| counters.events_done),
            cpu_ms: process_cpu_time().as_millis() as u64,
            ..parts.gateway.tally()
        };
        let traffic = totals.combine(before, u64::saturating_sub);
        let (signs, ended) = (lookout.end_step(parts, &traffic, step), clock.now().wall);
        // The time may have been set back.
        let during = std::mem::replace(&mut began, ended).min(ended)..ended;
        parts.surveyor.add_step(Step { during, traffic, signs });
        before = totals.combine(before, u64::max);
    }
}
