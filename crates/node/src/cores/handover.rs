//! How long a node that was told to stop goes on. Nothing needs saving: stopping is as safe as a crash,
//! and handing over only spares clients a wait.

use tidewell_control::Activity;
use tidewell_model::Millis;

const PATIENCE: Millis = 1_500;

#[derive(Clone, Copy, Debug)]
pub struct Handover {
    ends_at: Millis,
}

impl Handover {
    pub fn begin(now: Millis) -> Self {
        Self { ends_at: now + PATIENCE }
    }

    /// Whether all leaderships or leases have moved, or the time for that is up.
    pub fn is_over(self, now: Millis, activity: &Activity) -> bool {
        // A node's leases in its own shards end with its leaderships.
        now >= self.ends_at || activity.led.is_empty() && (activity.copies > 0 || activity.leases == 0)
    }
}
