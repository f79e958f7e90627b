//! The free disk that compactions need. One deletes its old files only when it has written all the new ones.

use std::fs;
use std::path::Path;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use parking_lot::Mutex;
use rocksdb::{Options, properties};

use super::Rocks;
use crate::disk::tuning::Scale;

/// Of a compaction that is due. Its thread gives way to all others.
const LONGEST_WAIT_FOR_A_START: Duration = Duration::from_secs(30);

pub(super) struct Headroom {
    bytes: AtomicU64,
    free_bytes: AtomicU64,
    pub scale: Mutex<Scale>,
    /// The number of the set of files that `bytes` is for. Weighing goes through them all.
    weighed: Mutex<u64>,
}

impl Headroom {
    /// RocksDB may compact as soon as it opens, before anyone has told of the free disk.
    pub fn at_start(state: &Path, options: &mut Options) -> Self {
        let free = crate::disk::full::free_bytes(state);
        let scale = Scale::fitting(free, bytes_on_disk(state), f64::INFINITY);
        scale.set_in(options);
        Self { bytes: 0.into(), free_bytes: free.into(), scale: scale.into(), weighed: Mutex::default() }
    }
}

impl Rocks {
    /// The most that compactions of the present files may add to the disk, as last measured.
    pub fn room_to_compact(&self) -> u64 {
        self.headroom.bytes.load(Relaxed)
    }

    /// Compactions are fitted to it at the next measurement.
    pub fn note_free_disk(&self, bytes: u64) {
        self.headroom.free_bytes.store(bytes, Relaxed);
    }

    pub fn free_disk(&self) -> u64 {
        self.headroom.free_bytes.load(Relaxed)
    }

    /// Whether they need more than they were fitted to, as when they lag.
    pub(super) fn claims_too_much(&self) -> bool {
        self.room_to_compact() > self.free_disk() / 3
    }

    /// Then a further file must wait. A backlog would otherwise claim all of the free disk, and the store count as nearly full.
    pub(super) fn is_working_off_its_claim(&self, waited: Duration) -> bool {
        self.measure_headroom();
        self.claims_too_much()
            && self.count(properties::COMPACTION_PENDING) > 0
            && (waited < LONGEST_WAIT_FOR_A_START || self.count(properties::NUM_RUNNING_COMPACTIONS) > 0)
            && self.awaits_compaction(0)
    }

    pub(super) fn scale(&self) -> Scale {
        *self.headroom.scale.lock()
    }

    /// RocksDB puts a new file as deep as it can. One that spans all keys is there compacted with the whole next level.
    pub(super) fn would_sink_too_deep(&self, file_bytes: u64) -> bool {
        self.fit_compactions();
        file_bytes + self.count(properties::LIVE_SST_FILES_SIZE) > self.scale().compaction_bytes()
            && self.count(&properties::num_files_at_level(0)) == 0
    }

    fn fit_compactions(&self) {
        let (mut scale, free) = (self.headroom.scale.lock(), self.headroom.free_bytes.load(Relaxed));
        let fitting = Scale::fitting(free, self.count(properties::LIVE_SST_FILES_SIZE), self.leisure.cores());
        if fitting != *scale && fitting.set_in_open(&self.db) {
            *scale = fitting;
        }
    }

    pub fn measure_headroom(&self) {
        self.fit_compactions();
        let mut weighed = self.headroom.weighed.lock();
        let set = self.count(properties::CURRENT_SUPER_VERSION_NUMBER);
        if *weighed != set
            && let Some(room) = self.room_to_rewrite()
        {
            *weighed = set;
            self.headroom.bytes.store(room, Relaxed);
        }
    }
}

/// Of all files of rows.
fn bytes_on_disk(state: &Path) -> u64 {
    let files = fs::read_dir(state).into_iter().flatten().flatten();
    let of_rows = files.filter(|file| file.path().extension().is_some_and(|it| it == "sst"));
    of_rows.flat_map(|file| file.metadata()).map(|about| about.len()).sum()
}
