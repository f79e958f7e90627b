//! What a store keeps of its verdict for its next start, when it may hear too few clocks for a new one.

use serde::{Deserialize, Serialize};
use tidewell_model::cluster::Floor;
use tidewell_model::time::Origin;
use tidewell_model::{Doubt, Millis};

use super::verdict::Reading;

/// An old one is as true as a new one, so it need not be synced.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Note {
    floor: Floor,
    /// What the machine's monotonic clock showed, which outlasts a process.
    uptime: Millis,
    /// What its wall clock would have shown when that began.
    booted_at: Origin,
}

fn booted_at(Reading { mono, own, .. }: Reading, uptime: Millis) -> Origin {
    own + mono as i64 - uptime as i64
}

impl Note {
    /// How often it is renewed.
    pub const INTERVAL: Millis = 10_000;

    pub(super) fn new(floor: Floor, reading: Reading, uptime: Millis) -> Self {
        Self { floor, uptime, booted_at: booted_at(reading, uptime) }
    }

    /// Whether it is worth keeping in the place of that one.
    pub fn supersedes(self, kept: Option<Self>) -> bool {
        kept.is_none_or(|kept| {
            self.uptime.abs_diff(kept.uptime) >= Self::INTERVAL || self.floor.has_gap != kept.floor.has_gap
        })
    }

    /// Nobody has counted the time for which the machine was off.
    pub(super) fn floor_at(self, reading: Reading, uptime: Millis) -> Floor {
        let is_same_boot = self.booted_at.abs_diff(booted_at(reading, uptime)) <= Doubt::TOLERANCE;
        match uptime.checked_sub(self.uptime).filter(|_| is_same_boot) {
            Some(since) => Floor { time: self.floor.time + since, ..self.floor },
            None => Floor { has_gap: true, ..self.floor },
        }
    }
}
