//! Wall clocks that jump or miss a suspend, and the record of them that the checker needs.

use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;
use tokio::time::sleep;

use super::Injector;
use super::healing::Cure;
use crate::check::clocks::WallClock;
use crate::sim::machine::{EPOCH_MS, RETENTION};

/// Further than the retention, so that a wrong clock could make keys expire.
const MAX_ERROR_MS: i64 = 2 * RETENTION as i64;

impl Injector {
    pub(super) fn jump_clock(&mut self, node: usize) {
        let most = *[4_000, MAX_ERROR_MS].choose(&mut self.rng).expect("there are choices");
        let error_ms = self.rng.random_range(-most..=most);
        self.set_clock(node, error_ms);
        self.cure_later(Cure::SetClock(node));
    }

    /// The machine's monotonic clock stands still meanwhile, and as often as not its wall clock too.
    pub(super) async fn suspend(&mut self, node: usize) {
        let (span, was_paused) = (self.rng.random_range(500..6_000), self.machines[node].conditions().paused);
        self.machines[node].hardware.set_paused(true);
        sleep(Duration::from_millis(span)).await;
        self.machines[node].conditions().slept += span;
        let error_ms = self.machines[node].conditions().clock_error_ms;
        self.set_clock(node, error_ms - span as i64);
        if self.rng.random() {
            self.cure_later(Cure::SetClock(node))
        } else {
            self.set_clock(node, error_ms)
        }
        self.machines[node].hardware.set_paused(was_paused);
    }

    pub(super) fn set_clock(&mut self, node: usize, error_ms: i64) {
        tracing::info!(node = %self.machines[node].info.name, at = self.world.elapsed(), error_ms, "clock");
        self.machines[node].conditions().clock_error_ms = error_ms;
        self.clock_settings.push((node, self.world.elapsed(), error_ms));
    }

    /// Sets all wall clocks far ahead, so that the delays which a fast one has started come to an end.
    pub fn outrun_wrong_clocks(&mut self) {
        (0..self.machines.len()).for_each(|node| self.set_clock(node, MAX_ERROR_MS));
    }

    /// Every machine's clock, up to now.
    pub fn wall_clocks(&self) -> Vec<WallClock> {
        let until = EPOCH_MS + self.world.elapsed();
        let start = |node: usize| WallClock {
            store: self.machines[node].is_store().then_some(node),
            error_ms: 0,
            from: EPOCH_MS,
            until,
        };
        let (mut past, mut present) = (Vec::new(), Vec::from_iter((0..self.machines.len()).map(start)));
        for &(node, at, error_ms) in &self.clock_settings {
            past.push(WallClock { until: EPOCH_MS + at, ..present[node] });
            present[node] = WallClock { error_ms, from: EPOCH_MS + at, ..start(node) };
        }
        [past, present].concat()
    }
}
