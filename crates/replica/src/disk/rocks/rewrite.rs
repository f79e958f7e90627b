//! Rewrites every file, which leaves out the rows that have been replaced or deleted.

use rocksdb::{BottommostLevelCompaction, CompactOptions};

use super::Rocks;

impl Rocks {
    /// Names the present state.
    pub fn sequence(&self) -> u64 {
        self.db.latest_sequence_number()
    }

    /// Returns whether it did. A snapshot of an earlier state would keep its rows.
    pub fn rewrite_without_history_before(&self, sequence: u64) -> bool {
        let oldest = self.db.property_int_value("rocksdb.oldest-snapshot-sequence");
        let files =
            || self.db.live_files().map(|files| Vec::from_iter(files.into_iter().map(|file| file.name)));
        let Some(before) = files().ok().filter(|_| oldest.is_ok_and(|it| it >= Some(sequence))) else {
            return false;
        };
        let mut options = CompactOptions::default();
        options.set_exclusive_manual_compaction(false);
        options.set_bottommost_level_compaction(BottommostLevelCompaction::ForceOptimized);
        self.db.compact_range_opt(None::<&[u8]>, None::<&[u8]>, &options);
        // The call reports no failure.
        files().is_ok_and(|after| after.iter().all(|file| !before.contains(file)))
    }
}
