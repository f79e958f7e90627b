//! The rows that are the shard's own and no space's: its age clock, its version, its settings, and when it was restored or given up.

mod age;
mod beginnings;
mod settings;
mod version;

use std::collections::BTreeSet;

use tidewell_model::{Millis, SpaceHash};

pub use self::age::AgeClock;
pub(super) use self::age::saved as saved_shard_row;
pub(super) use self::beginnings::{Beginnings, saved as saved_beginnings};
pub(crate) use self::settings::{saved as saved_settings, saved_revision};
pub use self::version::CannotLead;

#[derive(Debug)]
pub(super) struct Standing {
    beginnings: Beginnings,
    /// Where the shards will begin that are splitting off.
    split_points: BTreeSet<SpaceHash>,
    age_clock: AgeClock,
    /// By the monotonic clock.
    saves_age_at: Millis,
    opened_at: Millis,
}

impl Standing {
    pub fn new(beginnings: Beginnings, age_clock: &AgeClock, age: Millis, now: Millis) -> Self {
        let (split_points, age_clock) = (BTreeSet::new(), age_clock.start(age, now));
        Self { beginnings, split_points, age_clock, saves_age_at: 0, opened_at: now }
    }

    pub fn beginnings(&self) -> Beginnings {
        self.beginnings
    }

    /// By the monotonic clock.
    pub fn opened_at(&self) -> Millis {
        self.opened_at
    }
}
