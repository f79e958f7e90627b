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
    /// Spaces whose backlog runs on spare capacity.
    pub yielding_spaces: u64,
    /// How long runnable events have lately waited for the thread, or the oldest quick one has if that is longer.
    pub queue_wait: Millis,

    // Totals since the start.
    /// Each began with an empty cache.
    pub spaces_opened: u64,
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
    /// Tries to load a space's own records that no copy could read.
    pub unreadable_loads: u64,
}

/// The mean wait of the events that started in the last window.
#[derive(Debug, Default)]
pub(crate) struct WaitMeter {
    window_ends: Millis,
    total: Millis,
    count: u64,
}

impl WaitMeter {
    const WINDOW: Millis = 200;

    pub fn record(&mut self, wait: Millis) {
        self.total += wait;
        self.count += 1;
    }

    /// The mean, each time that a window ends.
    pub fn tick(&mut self, now: Millis) -> Option<Millis> {
        (now >= self.window_ends).then(|| {
            let ended = std::mem::replace(self, Self { window_ends: now + Self::WINDOW, total: 0, count: 0 });
            ended.total / ended.count.max(1)
        })
    }
}
