//! The thresholds at which the planner acts.

use tidewell_model::Millis;

/// A leader counts a transfer as progress only once it has lasted 9 s, so a shorter patience would end every long one.
const LEAST_TIME_TO_GET_ON: Millis = 15_000;

#[derive(Clone, Copy, Debug)]
pub struct Policy {
    /// A copy that its leader has not heard for this long is replaced.
    pub replace_after: Millis,
    /// When much of the fleet is down at once, it gets this long to come back.
    pub outage_grace: Millis,
    /// A group with much data or any load is left alone for this long after a change, unless it needs repair or relief.
    pub rest: Millis,
    /// A store's queues must wait for this long, in spite of all handovers, before a shard is copied or split for that.
    pub lasting: Millis,
    pub split_bytes: u64,
    /// A cluster is founded with so many, and splits its shards once it has under three quarters of that.
    pub shards_per_store: usize,
}

impl Default for Policy {
    fn default() -> Self {
        Self {
            replace_after: 12_000,
            outage_grace: 300_000,
            rest: 10_000,
            lasting: 120_000,
            split_bytes: 4 << 30,
            shards_per_store: 8,
        }
    }
}

impl Policy {
    /// A copy that is behind, and has made no progress for this long, is replaced.
    pub fn stuck_after(&self) -> Millis {
        (5 * self.replace_after).max(LEAST_TIME_TO_GET_ON)
    }

    /// A store that has been nearly full for this long gives up a shard.
    pub(super) fn full_after(&self) -> Millis {
        2 * self.replace_after
    }

    /// What has been taken from a store that could not bear it does not come back for this long.
    pub(super) fn respite(&self) -> Millis {
        5 * self.lasting
    }
}
