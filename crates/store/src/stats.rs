//! What a shard tells the node, for metrics, readiness and placement.

use tidewell_model::SpaceHash;

/// Counts since the shard was opened. They include work that has yet to commit.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Counters {
    pub events_posted: u64,
    pub events_done: u64,
    pub events_failed: u64,
    pub effects_accepted: u64,
    pub direct_commits: u64,
    pub waves_committed: u64,
    pub waves_refused: u64,
    pub turns_taken: u64,
    pub leases_granted: u64,
    pub leases_revoked: u64,
    pub overload_refusals: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    pub counters: Counters,
    pub spaces: u64,
    pub leases: u64,
    pub pending_events: u64,
    pub pending_effects: u64,
    /// Spaces with work that no executor takes, or that has not moved for half a minute.
    pub stuck_spaces: u64,
    /// Requests a second, over the last few seconds.
    pub load: u64,
    /// The first hash of the upper part of a split that would halve the load.
    pub split_at: Option<SpaceHash>,
    pub cache_bytes: u64,
}
