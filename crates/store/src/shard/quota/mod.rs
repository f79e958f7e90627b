//! What the leader remembers of how much its spaces store, and of its copies' disks.

mod counts;
mod overdrafts;

use tidewell_model::Millis;

use self::counts::Counts;
use self::overdrafts::Overdrafts;

/// A store repeats its warning several times in this while.
const DISK_WARNING_LASTS: Millis = 3_000;

#[derive(Debug, Default)]
pub(super) struct Quota {
    pub counts: Counts,
    pub overdrafts: Overdrafts,
    /// Until then, some copy's disk counts as nearly full.
    lacks_disk_until: Millis,
}

impl Quota {
    pub fn on_nearly_full_disk(&mut self, now: Millis) {
        self.lacks_disk_until = now + DISK_WARNING_LASTS;
    }

    pub fn lacks_disk(&self, now: Millis) -> bool {
        now < self.lacks_disk_until
    }
}
