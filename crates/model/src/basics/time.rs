//! Time as the cores see it: always handed in, never read.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A length of time, or a reading of a node's monotonic clock, in milliseconds.
pub type Millis = u64;
/// Milliseconds since 1970, from a wall clock that may jump.
pub type UnixMs = u64;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Now {
    /// For timeouts. Comparable only within one start of one process.
    pub mono: Millis,
    /// For what users see: acceptance times and delays.
    pub wall: UnixMs,
    pub doubt: Doubt,
}

impl Now {
    pub fn earliest(self) -> UnixMs {
        self.doubt.earliest(self.wall)
    }

    pub fn latest(self) -> UnixMs {
        self.doubt.latest(self.wall)
    }
}

/// How far the right time may lie from a reading, while machines' clocks disagree and none has a majority.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    pub earlier: Millis,
    pub later: Millis,
}

impl Doubt {
    pub const NONE: Self = Self { earlier: 0, later: 0 };

    pub fn earliest(self, reading: UnixMs) -> UnixMs {
        reading.saturating_sub(self.earlier)
    }

    pub fn latest(self, reading: UnixMs) -> UnixMs {
        reading.saturating_add(self.later)
    }
}

/// How often a driver calls a core's `tick` while the core has work pending.
pub const TICK: Duration = Duration::from_millis(10);
