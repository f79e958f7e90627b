//! Whether a leader's own disk is stuck, or much slower than its followers'.
//!
//! Commits do not wait for it, but the leader also reads from that disk, and keeps unsynced entries in memory.
//! In a bulk load sound disks fall behind in turn, and a handover would spare them no write. So only one that
//! stands still counts then, and the planner judges the rest by the harm to events. See `journal/bulk-and-leaders.md`.

use tidewell_model::Millis;

use crate::context::Context;

/// The evidence at which a leader gives way: about a second's worth.
const SLOW_AT: i32 = 10;
/// Slow followers speak for the leader, so that disks which are all slow do not pass the leadership around.
const MOST_CREDIT: i32 = 50;

#[derive(Clone, Copy, Default)]
pub(super) struct Indexes {
    pub last: u64,
    pub synced: u64,
    pub committed: u64,
}

pub(super) struct DiskWatch {
    /// The last beat at which the disk was not behind the quorum's, or had moved on.
    pub moved_at: Millis,
    at_last_beat: Indexes,
    evidence: i32,
}

impl DiskWatch {
    pub fn new(now: Millis) -> Self {
        Self { moved_at: now, at_last_beat: Indexes::default(), evidence: 0 }
    }

    pub fn on_beat<T>(&mut self, context: &Context<T>, indexes: Indexes) {
        let before = std::mem::replace(&mut self.at_last_beat, indexes);
        if before.synced < indexes.synced || indexes.committed <= indexes.synced {
            self.moved_at = context.now;
        }
        let (disk_lags, quorum_lags) = (indexes.synced < before.committed, indexes.committed < before.last);
        self.evidence = match (disk_lags, quorum_lags) {
            (_, true) => (self.evidence - 3).max(-MOST_CREDIT),
            _ if context.is_in_bulk() => self.evidence.min(0),
            (true, false) => (self.evidence + 1).min(SLOW_AT),
            (false, false) if indexes.last > before.last => self.evidence - self.evidence.signum(),
            (false, false) => self.evidence.min(SLOW_AT - 1),
        };
    }

    pub fn is_slow(&self) -> bool {
        self.evidence >= SLOW_AT
    }

    /// A handover costs less than the election that would follow.
    pub fn is_nearly_stuck<T>(&self, context: &Context<T>) -> bool {
        self.still_for(context) > 3 * context.config.election_ms
    }

    pub fn is_stuck<T>(&self, context: &Context<T>) -> bool {
        self.still_for(context) > context.config.election_ms * if context.is_in_bulk() { 4 } else { 2 }
    }

    /// A log that syncs other groups' earlier entries is on its way to this one's.
    fn still_for<T>(&self, context: &Context<T>) -> Millis {
        context.log.unsynced_for.min(context.now - self.moved_at)
    }
}
