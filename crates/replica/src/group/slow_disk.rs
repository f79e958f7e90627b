//! Whether a leader's own disk is stuck, or much slower than its followers'.
//!
//! Commits do not wait for it, but the leader also reads from that disk, and keeps unsynced entries in memory.

use tidewell_model::Millis;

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

    pub fn on_beat(&mut self, now: Millis, indexes: Indexes) {
        let before = std::mem::replace(&mut self.at_last_beat, indexes);
        if before.synced < indexes.synced || indexes.committed <= indexes.synced {
            self.moved_at = now;
        }
        let (disk_lags, quorum_lags) = (indexes.synced < before.committed, indexes.committed < before.last);
        self.evidence = match (disk_lags, quorum_lags) {
            (_, true) => (self.evidence - 3).max(-MOST_CREDIT),
            (true, false) => (self.evidence + 1).min(SLOW_AT),
            (false, false) if indexes.last > before.last => self.evidence - self.evidence.signum(),
            (false, false) => self.evidence.min(SLOW_AT - 1),
        };
    }

    pub fn is_slow(&self) -> bool {
        self.evidence >= SLOW_AT
    }
}
