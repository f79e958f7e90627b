//! The thresholds at which the planner acts.

use tidewell_model::Millis;

#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// A copy that its leader has not heard for this long is replaced.
    pub replace_after: Millis,
    /// When much of the fleet is down at once, it gets this long to come back.
    pub outage_grace: Millis,
    /// A group with much data or any load is left alone for this long after a change, unless it needs repair.
    pub rest: Millis,
    pub split_bytes: u64,
    /// Requests a second. A shard is split above this if it also carries more than one store's share.
    pub split_load: u64,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            replace_after: 12_000,
            outage_grace: 300_000,
            rest: 10_000,
            split_bytes: 4 << 30,
            split_load: 1_000,
        }
    }
}
