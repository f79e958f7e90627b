//! What an executor reports for metrics and beats.

use tidewell_model::Millis;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Stats {
    // Levels.
    pub spaces: u64,
    pub loads_in_flight: u64,
    /// Programs whose next event waits for a load.
    pub parked_events: u64,
    pub cache_bytes: u64,
    /// How long runnable events have lately waited for the thread.
    pub queue_wait: Millis,

    // Totals since the start.
    /// Handlers run to their end, those withdrawn later included.
    pub runs: u64,
    /// Derived values evaluated to their end.
    pub recomputes: u64,
    /// Runs that were dropped or undone, to be run again.
    pub withdrawn_runs: u64,
    pub events_committed: u64,
    pub waves_committed: u64,
    /// Waves that the store refused.
    pub conflicts: u64,
    pub turns_taken: u64,
    pub loads: u64,
    pub effects_delivered: u64,
}
