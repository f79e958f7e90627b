//! Keeps the period of the node's tick in step with what its writes and syncs cost.

use std::sync::Arc;
use std::time::Duration;

use tidewell_model::cluster::Role;

use crate::clock::Clock;
use crate::cores::tick::{Spent, TickSizer};
use crate::crowding::Crowding;
use crate::switchboard::Switchboard;
use crate::usage::process_cpu_time;

/// Never ends.
pub(crate) async fn keep_pace(switchboard: Arc<Switchboard>, clock: Clock, cores: usize) {
    let parts = switchboard.parts();
    let (mut ticks, mut period) = (parts.transport.ticks(), TickSizer::new(cores));
    let (mut crowding, mut length) = (Crowding::over(Duration::from_millis(250)), Duration::ZERO);
    loop {
        ticks.tick().await;
        let in_syncs = parts.duty.store.as_ref().map_or(Duration::ZERO, |store| store.time_in_syncs());
        let on_ticks = in_syncs + Duration::from_nanos(parts.transport.counters().write_nanos.get());
        // With the roles apart, an event waits for several ticks in a row.
        if parts.duty.role == Role::Both && !length.is_zero() {
            period.crowding = crowding.at(clock.elapsed()).busy;
            period.round_trip = parts.duty.store.as_ref().map_or(Duration::ZERO, |store| store.round_trip());
        }
        length = period.at(clock.elapsed(), Spent { on_ticks, in_all: process_cpu_time() });
        parts.transport.set_period(length);
        parts.clients.set_period(length);
    }
}
