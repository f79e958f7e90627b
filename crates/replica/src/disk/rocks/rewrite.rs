//! Rewrites every file, which leaves out the rows that have been replaced or deleted.

use std::path::Path;

use super::Rocks;
use super::files::Files;
use super::headroom::Headroom;
use super::keys::ALL_KEYS;
use super::plan::Planner;
use crate::disk::tuning::{self, Budget};

/// [`Rocks::room_to_rewrite`] for a state that is not open. It changes nothing.
pub fn room_to_rewrite(state: &Path) -> Option<u64> {
    let options = tuning::database(&Budget::of(0), false);
    // The binding would create the folder.
    let db = state.exists().then(|| super::manifest::open_for_reading(&options, state))?.ok()?;
    Some(Planner { files: &Files::of(&db), limits: Headroom::at_start(state).limits() }.claim())
}

impl Rocks {
    /// Names the present state.
    pub fn sequence(&self) -> u64 {
        self.db.latest_sequence_number()
    }

    /// The sequence of the oldest state that anyone may still read.
    pub(super) fn oldest_read(&self) -> u64 {
        let now = self.sequence();
        match self.db.property_int_value("rocksdb.oldest-snapshot-sequence") {
            Ok(Some(0)) if self.count(rocksdb::properties::NUM_SNAPSHOTS) == 0 => now,
            oldest => oldest.ok().flatten().unwrap_or(0),
        }
    }

    /// A snapshot of an earlier state would keep its rows.
    pub fn has_snapshot_before(&self, sequence: u64) -> bool {
        self.oldest_read() < sequence
    }

    /// The most that [`Rocks::rewrite`] adds to the disk at one time.
    pub fn room_to_rewrite(&self) -> u64 {
        self.plan(|planner| planner.claim())
    }

    /// Returns whether it did.
    pub fn rewrite(&self) -> bool {
        let before = self.files();
        self.merge_keys(ALL_KEYS, true).is_ok()
            && self.files().all().all(|file| before.all().all(|old| old.name != file.name))
    }
}
