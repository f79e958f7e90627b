//! Time as the cores see it: always handed in, never read.

use std::time::Duration;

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
}

/// How often a driver calls a core's `tick` while the core has work pending.
pub const TICK: Duration = Duration::from_millis(10);
