//! How long a node that was told to stop goes on. Nothing needs saving: stopping is as safe as a crash,
//! and handing over only spares clients a wait.

use tidewell_control::Activity;
use tidewell_model::Millis;
use tidewell_model::cluster::Role;

const PATIENCE: Millis = 1_500;

#[derive(Clone, Copy, Debug)]
pub struct Handover {
    role: Role,
    ends_at: Millis,
}

impl Handover {
    pub fn begin(role: Role, now: Millis) -> Self {
        Self { role, ends_at: now + PATIENCE }
    }

    /// Whether all leaderships or leases have moved, or the time for that is up.
    pub fn is_over(self, now: Millis, activity: &Activity) -> bool {
        now >= self.ends_at
            || match self.role {
                Role::Store => activity.led.is_empty(),
                Role::Executor => activity.spaces == 0,
            }
    }
}
