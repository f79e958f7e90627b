//! How long a node that was told to stop goes on. Stopping is as safe as a crash. Handing over only spares
//! clients a wait, and saves the last counts of usage.
//!
//! Its store goes first. An executor that drained meanwhile would send the store's spaces to cold nodes.

use tidewell_control::Activity;
use tidewell_model::Millis;

/// A store lets go of its shards in time for the rest, unless its thread is stuck.
const PATIENCE: Millis = 7_000;
const PATIENCE_ONCE_DRAINING: Millis = 1_500;

#[derive(Clone, Copy, Debug)]
pub struct Handover {
    ends_at: Millis,
}

impl Handover {
    pub fn begin(now: Millis) -> Self {
        Self { ends_at: now + PATIENCE }
    }

    /// Whether all leaderships or leases have moved and all usage is reported, or the time for that is up.
    pub fn is_over(
        &mut self,
        now: Millis,
        activity: &Activity,
        is_draining: bool,
        has_reported: bool,
    ) -> bool {
        if is_draining {
            self.ends_at = self.ends_at.min(now + PATIENCE_ONCE_DRAINING);
        }
        // A node's leases in its own shards end with its leaderships.
        now >= self.ends_at
            || has_reported && activity.led.is_empty() && (activity.copies > 0 || activity.leases == 0)
    }
}
