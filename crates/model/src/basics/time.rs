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

    pub fn floor(self) -> UnixMs {
        self.doubt.floor(self.wall)
    }
}

/// How far the right time may lie from a reading, beyond [`Doubt::SLACK`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Doubt {
    pub earlier: Millis,
    pub later: Millis,
    pub proven: Proven,
}

/// Which ends of a doubt enough clocks vouch for. Any other is a guess from the few that were heard.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Proven {
    #[default]
    Both,
    Earliest,
    Neither,
}

impl Doubt {
    pub const NONE: Self = Self { earlier: 0, later: 0, proven: Proven::Both };
    /// A timer is set by one reading and fired by another, so it can be early by twice this.
    pub const SLACK: Millis = 500;

    /// Whether the reading may be over a second off.
    pub fn is_wide(self) -> bool {
        self.proven != Proven::Both || self.earlier.max(self.later) > Self::SLACK
    }

    /// A time that had surely come at the reading.
    pub fn floor(self, reading: UnixMs) -> UnixMs {
        if self.proven == Proven::Neither { 0 } else { self.earliest(reading) }
    }

    /// A time that had surely not passed at the reading.
    pub fn ceiling(self, reading: UnixMs) -> UnixMs {
        if self.proven == Proven::Both { self.latest(reading) } else { UnixMs::MAX }
    }

    pub fn earliest(self, reading: UnixMs) -> UnixMs {
        reading.saturating_sub(self.earlier)
    }

    pub fn latest(self, reading: UnixMs) -> UnixMs {
        reading.saturating_add(self.later)
    }
}

/// How often a driver calls a core's `tick` while the core has work pending.
pub const TICK: Duration = Duration::from_millis(10);
