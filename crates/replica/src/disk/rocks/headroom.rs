//! The free disk that compactions need. One deletes its old files only when it has written all the new ones.

use std::fs;
use std::path::Path;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rocksdb::{Options, properties};

use super::Rocks;
use crate::disk::throttle::Backlog;
use crate::disk::tuning::{self, Scale};

/// Of a compaction that is due. Its thread gives way to all others.
const LONGEST_WAIT_FOR_A_START: Duration = Duration::from_secs(30);

pub(super) struct Headroom {
    bytes: AtomicU64,
    free_bytes: AtomicU64,
    pub scale: Mutex<Scale>,
    /// The number of the set of files that `bytes` is for. Weighing goes through them all.
    weighed: Mutex<u64>,
    /// Of the running compactions' new files.
    written_bytes: AtomicU64,
    backlog: Mutex<Option<Backlog>>,
    /// The next compaction of the first level begins before that is full.
    is_early: AtomicBool,
}

impl Headroom {
    /// RocksDB may compact as soon as it opens, before anyone has told of the free disk.
    pub fn at_start(state: &Path, options: &mut Options) -> Self {
        let free = crate::disk::full::free_bytes(state);
        let scale = Scale::fitting(free, bytes_on_disk(state), f64::INFINITY);
        scale.set_in(options);
        let (bytes, weighed, written_bytes, backlog, is_early) = Default::default();
        Self {
            bytes,
            free_bytes: free.into(),
            scale: scale.into(),
            weighed,
            written_bytes,
            backlog,
            is_early,
        }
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

    /// As it would be if the running compactions had written nothing, which is what their claim is measured against.
    fn free_before_compactions(&self) -> u64 {
        self.free_disk().saturating_add(self.headroom.written_bytes.load(Relaxed))
    }

    /// Whether they need more than they were fitted to, as when they lag.
    pub(super) fn claims_too_much(&self) -> bool {
        self.room_to_compact() > self.usual_claim()
    }

    fn usual_claim(&self) -> u64 {
        self.free_before_compactions() / 10 * 3
    }

    /// The part of [`Rocks::room_to_compact`] that is on the disk already, or is a backlog.
    pub fn passing_claim(&self) -> u64 {
        let (claim, written) = (self.room_to_compact(), self.headroom.written_bytes.load(Relaxed));
        let excess = self.backlog().map_or(0, |_| claim.saturating_sub(self.usual_claim()));
        (written + excess).min(claim)
    }

    pub fn backlog(&self) -> Option<Backlog> {
        *self.headroom.backlog.lock()
    }

    /// What new files may add until compactions claim a third of the free disk. Each byte also takes one of that.
    fn room_for_files(&self) -> u64 {
        (self.free_before_compactions() / 3).saturating_sub(self.room_to_compact()) / 4 * 3
    }

    fn is_compaction_due(&self) -> bool {
        self.count(properties::COMPACTION_PENDING) + self.count(properties::NUM_RUNNING_COMPACTIONS) > 0
            && self.awaits_compaction(0)
    }

    /// Then a further file must wait. A backlog would otherwise claim all of the free disk.
    pub(super) fn is_working_off_its_claim(&self, waited: Duration) -> bool {
        self.measure_headroom();
        self.room_for_files() == 0
            && self.is_compaction_due()
            && (waited < LONGEST_WAIT_FOR_A_START || self.count(properties::NUM_RUNNING_COMPACTIONS) > 0)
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
            if self.headroom.bytes.swap(room, Relaxed) > room {
                self.headroom.backlog.lock().iter_mut().for_each(|it| it.since = Instant::now());
            }
        }
        let is_compacting = self.count(properties::NUM_RUNNING_COMPACTIONS) > 0;
        if is_compacting && self.headroom.is_early.swap(false, Relaxed) {
            self.compact_first_level_at(tuning::FULL_FIRST_LEVEL_FILES);
        }
        let on_disk = if is_compacting { bytes_on_disk(&self.folder.state_path()) } else { 0 };
        let written = on_disk.saturating_sub(self.count(properties::TOTAL_SST_FILES_SIZE));
        self.headroom.written_bytes.store(written.min(self.room_to_compact()), Relaxed);
        self.measure_backlog();
    }

    /// Each compaction of the first level follows the last after the same writes, so one early start shifts them all.
    pub fn compact_first_at(&self, fill: f64) {
        self.compact_first_level_at(((fill * tuning::FULL_FIRST_LEVEL_FILES as f64).ceil() as u64).max(2));
        self.headroom.is_early.store(true, Relaxed);
    }

    fn compact_first_level_at(&self, files: u64) {
        // It takes effect even if RocksDB cannot save its options.
        self.db.set_options(&[("level0_file_num_compaction_trigger", &files.to_string())]).ok();
    }

    fn measure_backlog(&self) {
        let files = self.first_level_files();
        let is_urgent = self.claims_too_much() || files >= tuning::HURRIED_FIRST_LEVEL_FILES;
        let room_bytes = (is_urgent && self.is_compaction_due()).then(|| {
            let file_bytes = self.file_bytes.load(Relaxed).min(tuning::USUAL_FILE_BYTES);
            self.room_for_files().min(tuning::CROWDED_FIRST_LEVEL_FILES.saturating_sub(files) * file_bytes)
        });
        self.leisure.set_behind(room_bytes.is_some());
        let mut backlog = self.headroom.backlog.lock();
        let since = backlog.map_or_else(Instant::now, |it| it.since);
        *backlog = room_bytes.map(|room_bytes| Backlog { since, room_bytes });
    }
}

/// Of all files of rows.
fn bytes_on_disk(state: &Path) -> u64 {
    let files = fs::read_dir(state).into_iter().flatten().flatten();
    let of_rows = files.filter(|file| file.path().extension().is_some_and(|it| it == "sst"));
    of_rows.flat_map(|file| file.metadata()).map(|about| about.len()).sum()
}
