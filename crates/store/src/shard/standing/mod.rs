//! The rows that are the shard's own and no space's: its age clock, its version, its settings, its early stamps, and when it
//! was restored or given up.

mod age;
mod beginnings;
mod early_stamps;
mod settings;
mod version;

use std::collections::BTreeSet;

use tidewell_model::time::Shortfalls;
use tidewell_model::{Millis, SpaceHash};

pub use self::age::AgeClock;
pub(super) use self::age::saved as saved_shard_row;
pub(super) use self::beginnings::{Beginnings, saved as saved_beginnings};
pub(super) use self::early_stamps::saved as saved_early_stamps;
pub(crate) use self::settings::{saved as saved_settings, saved_revision};
pub use self::version::CannotLead;
use crate::format::early_stamps::EarlyStamps;

#[derive(Debug)]
pub(super) struct Standing {
    beginnings: Beginnings,
    early_stamps: EarlyStamps,
    /// What the node knew when those were last added to.
    logged_shortfalls: Shortfalls,
    /// Where the shards will begin that are splitting off.
    split_points: BTreeSet<SpaceHash>,
    age_clock: AgeClock,
    /// By the monotonic clock.
    saves_age_at: Millis,
    opened_at: Millis,
}

impl Standing {
    pub fn new(
        beginnings: Beginnings,
        early_stamps: EarlyStamps,
        age_clock: &AgeClock,
        age: Millis,
        now: Millis,
    ) -> Self {
        let (split_points, age_clock) = (BTreeSet::new(), age_clock.start(age, now));
        Self {
            beginnings,
            early_stamps,
            logged_shortfalls: Shortfalls::default(),
            split_points,
            age_clock,
            saves_age_at: 0,
            opened_at: now,
        }
    }

    pub fn beginnings(&self) -> Beginnings {
        self.beginnings
    }

    pub fn early_stamps(&self) -> &EarlyStamps {
        &self.early_stamps
    }

    /// By the monotonic clock.
    pub fn opened_at(&self) -> Millis {
        self.opened_at
    }
}
