//! Rewrites every file, which leaves out the rows that have been replaced or deleted.

use std::path::Path;

use rocksdb::{BottommostLevelCompaction, CompactOptions, DB, LiveFile};

use super::Rocks;
use super::headroom::Headroom;
use crate::disk::tuning::{self, Budget, LAST_LEVEL};

/// RocksDB drops an empty base level once the next one's target is small enough, and new files then meet all of that one.
/// The last level's target is the size of the largest, and each above has a tenth of the next.
fn may_be_dropped(base: i32, files: &[LiveFile], limit: u64) -> bool {
    let bytes_in = |level| files.iter().filter(|it| it.level == level).map(|it| it.size as u64).sum::<u64>();
    let largest = (1..=LAST_LEVEL).map(bytes_in).max().unwrap_or(0);
    let next_target = (base + 1..LAST_LEVEL).fold(largest, |bytes, _| bytes / 10);
    base < LAST_LEVEL && bytes_in(base) == 0 && next_target <= 2 * limit
}

/// The most that one file below the first level takes together with those under it. Files that were cut for larger
/// compactions exceed the present limit. Each level is listed in the order of its keys.
fn largest_overlap(files: &[LiveFile]) -> u64 {
    let levels = Vec::from_iter(files.chunk_by(|a, b| a.level == b.level).filter(|it| it[0].level > 0));
    let with_those_under = |file: &LiveFile, next: &[LiveFile]| {
        let from = next.partition_point(|it| it.end_key < file.start_key);
        let under = next[from..].iter().take_while(|it| it.start_key <= file.end_key);
        under.chain([file]).map(|it| it.size as u64).sum()
    };
    let each = levels.windows(2).flat_map(|pair| pair[0].iter().map(|file| with_those_under(file, pair[1])));
    each.max().unwrap_or(0)
}

/// `limit` is the size of a compaction.
fn room_for(db: &DB, limit: u64) -> Option<u64> {
    let files = db.live_files().ok()?;
    let base = db.property_int_value("rocksdb.base-level").ok()?? as i32;
    let base = base + i32::from(may_be_dropped(base, &files, limit));
    let bytes_from = |level| files.iter().filter(|it| it.level >= level).map(|it| it.size as u64).sum();
    let (all, deeper): (u64, u64) = (bytes_from(0), bytes_from(base + 1));
    // The first two levels go in one compaction, which does not compress what may have been compressed.
    let first = (all - deeper).max(raw_bytes(db, 0)? + raw_bytes(db, base)?);
    // While a later one writes, the files of the one before are still being given back.
    Some(first + if deeper == 0 { 0 } else { all.min(2 * limit.max(largest_overlap(&files))) })
}

fn raw_bytes(db: &DB, level: i32) -> Option<u64> {
    let about = db.property_value(&format!("rocksdb.aggregated-table-properties-at-level{level}"));
    let about = about.ok()??;
    let number = |name| about.split("; ").find_map(|it| it.strip_prefix(name))?.parse::<u64>().ok();
    Some(number("raw key size=")? + number("raw value size=")?)
}

/// [`Rocks::room_to_rewrite`] for a state that is not open. It changes nothing.
pub fn room_to_rewrite(state: &Path) -> Option<u64> {
    let mut options = tuning::database(&Budget::of(0), false);
    let limit = Headroom::at_start(state, &mut options).scale.into_inner().compaction_bytes();
    // The binding would create the folder.
    room_for(&state.exists().then(|| super::manifest::open_for_reading(&options, state))?.ok()?, limit)
}

impl Rocks {
    /// Names the present state.
    pub fn sequence(&self) -> u64 {
        self.db.latest_sequence_number()
    }

    /// A snapshot of an earlier state would keep its rows.
    pub fn has_snapshot_before(&self, sequence: u64) -> bool {
        !self.db.property_int_value("rocksdb.oldest-snapshot-sequence").is_ok_and(|it| it >= Some(sequence))
    }

    /// The most that [`Rocks::rewrite`] adds to the disk at one time.
    pub fn room_to_rewrite(&self) -> Option<u64> {
        room_for(&self.db, self.scale().compaction_bytes())
    }

    /// Returns whether it did.
    pub fn rewrite(&self) -> bool {
        let files =
            || self.db.live_files().map(|files| Vec::from_iter(files.into_iter().map(|file| file.name)));
        let Ok(before) = files() else { return false };
        let mut options = CompactOptions::default();
        options.set_exclusive_manual_compaction(false);
        options.set_bottommost_level_compaction(BottommostLevelCompaction::ForceOptimized);
        self.db.compact_range_opt(None::<&[u8]>, None::<&[u8]>, &options);
        // The call reports no failure.
        files().is_ok_and(|after| after.iter().all(|file| !before.contains(file)))
    }
}
