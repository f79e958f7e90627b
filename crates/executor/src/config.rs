//! What the driver decides for one executor thread.

use tidewell_model::budget::Budget;
use tidewell_model::{BootId, Millis, limits};

use crate::WatchMemory;

#[derive(Clone, Debug)]
pub struct Config {
    pub boot: BootId,
    /// Tells this executor's calls from those of the process's other callers.
    pub lane: u16,
    /// Bytes for all that can be loaded again. What unfinished work rests on may exceed it.
    pub memory_budget: usize,
    /// The node's, for what cannot.
    pub budget: Budget,
    pub watch_memory: WatchMemory,
    /// A space with so many different watched queries runs them on other threads. That takes more CPU, as those have no cache.
    pub topics_for_errands: usize,
    /// Once a handler misses so many documents while other programs wait, cold handlers first run on other threads.
    pub misses_for_scouts: usize,
    /// Documents, ranges and pages that may be on their way from the store at once. Each space
    /// may have a handful beyond it, so that a shard that is down cannot hold up the others.
    pub loads_in_flight: usize,
    /// The derived values that one wave carries. The rest follow in later ones.
    pub derived_bytes: usize,
    /// A node that is no store sends an edit of a document of this size as a delta.
    pub least_delta_bytes: usize,
    /// The store's limit for the `onChange` events of one commit.
    pub trigger_bytes: usize,
    /// A program with so many pending events takes no more from sends that multiply.
    pub backlog_events: u64,
    /// How long a space has nothing to do before its lease is given back.
    pub idle_after: Millis,
}

impl Config {
    pub fn new(boot: BootId, lane: u16) -> Self {
        Self {
            boot,
            lane,
            memory_budget: 256 << 20,
            budget: Budget::new(256 << 20),
            watch_memory: WatchMemory::new(128 << 20),
            topics_for_errands: 100,
            misses_for_scouts: 12,
            loads_in_flight: 4096,
            derived_bytes: 4 << 20,
            least_delta_bytes: 1024,
            trigger_bytes: limits::TRIGGER_BYTES,
            backlog_events: limits::PENDING_EVENTS_FOR_EFFECTS,
            idle_after: 30_000,
        }
    }
}
