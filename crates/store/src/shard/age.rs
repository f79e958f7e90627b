//! The clock by which a shard's keys and outcomes grow old.

use std::sync::{Arc, OnceLock};

use tidewell_model::Millis;

/// One for each leadership. Its lanes share it, since any of them drops the expired rows of all.
#[derive(Clone, Debug, Default)]
pub struct AgeClock(Arc<OnceLock<Reading>>);

#[derive(Clone, Copy, Debug)]
pub(super) struct Reading {
    age: Millis,
    mono: Millis,
}

impl AgeClock {
    /// The first lane to open the shard sets the clock, to the highest age that is stored.
    pub(super) fn start(&self, stored: Millis, mono: Millis) -> Reading {
        *self.0.get_or_init(|| Reading { age: stored, mono })
    }
}

impl Reading {
    pub(super) fn age_at(self, mono: Millis) -> Millis {
        self.age + mono.saturating_sub(self.mono)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_lane_that_opens_hours_late_has_the_age_of_the_first() {
        const HOUR: Millis = 3_600_000;
        let clock = AgeClock::default();
        let first = clock.clone().start(5, HOUR);
        let late = clock.start(5, 9 * HOUR);
        assert_eq!([first, late].map(|lane| lane.age_at(10 * HOUR)), [5 + 9 * HOUR; 2]);
    }
}
