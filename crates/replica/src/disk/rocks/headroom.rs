//! The free disk that compactions need, and how far they are behind. One deletes its old files only when it has written all the new ones.

use std::collections::HashMap;
use std::fs;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicU64};
use std::time::Instant;

use parking_lot::Mutex;
use rocksdb::properties;

use super::Rocks;
use super::files::{Files, bytes_of};
use super::plan::Planner;
use crate::disk::throttle::Backlog;
use crate::disk::tuning::{self, Limits};

pub(super) struct Headroom {
    free_bytes: AtomicU64,
    is_short: AtomicBool,
    /// With the number of their set. Listing goes through them all.
    files: Mutex<(u64, Arc<Files>)>,
    /// Held while measuring.
    measuring: Mutex<()>,
    measured: Mutex<Measured>,
}

#[derive(Clone, Copy)]
struct Measured {
    limits: Limits,
    claim: u64,
    /// Of the first level.
    new_bytes: u64,
    fill: f64,
    backlog: Option<Backlog>,
}

impl Headroom {
    pub fn at_start(state: &Path) -> Self {
        let free = crate::disk::full::free_bytes(state);
        let limits = Limits::fitting(free, bytes_on_disk(state, &Files::default()));
        let measured = Measured { limits, claim: 0, new_bytes: 0, fill: 0.0, backlog: None };
        let (is_short, files, measuring) = Default::default();
        Self { free_bytes: free.into(), is_short, files, measuring, measured: measured.into() }
    }

    pub fn limits(&self) -> Limits {
        self.measured.lock().limits
    }
}

impl Rocks {
    fn measured(&self) -> Measured {
        *self.headroom.measured.lock()
    }

    /// The most that compactions of the present files may yet add to the disk, as last measured.
    pub fn room_to_compact(&self) -> u64 {
        self.measured().claim
    }

    /// What files may take. Compactions are fitted to it at the next measurement.
    pub fn note_free_disk(&self, bytes: u64) {
        self.headroom.free_bytes.store(bytes, Relaxed);
    }

    /// While it is, compactions free all that they can.
    pub fn set_short_of_room(&self, is_short: bool) {
        if is_short & !self.headroom.is_short.swap(is_short, Relaxed) {
            self.compaction.wake();
        }
    }

    pub(super) fn is_short_of_room(&self) -> bool {
        self.headroom.is_short.load(Relaxed)
    }

    pub fn free_disk(&self) -> u64 {
        self.headroom.free_bytes.load(Relaxed)
    }

    /// Whether the first level had a file, as last measured.
    pub fn has_new_files(&self) -> bool {
        self.measured().new_bytes > 0
    }

    pub fn backlog(&self) -> Option<Backlog> {
        self.measured().backlog
    }

    /// How many batches compaction has yet to merge, as last measured. None is worth waiting for while it fails.
    pub(super) fn awaited_fill(&self) -> f64 {
        if self.compaction.is_working() { self.measured().fill } else { 0.0 }
    }

    /// Whether leaders should take no new work.
    pub fn is_crowded(&self) -> bool {
        self.awaited_fill() >= tuning::CROWDED_FILL
    }

    pub(super) fn limits(&self) -> Limits {
        self.headroom.limits()
    }

    pub(super) fn files(&self) -> Arc<Files> {
        let (listed, files) = &mut *self.headroom.files.lock();
        let set = self.count(properties::CURRENT_SUPER_VERSION_NUMBER);
        if std::mem::replace(listed, set) != set {
            *files = Files::of(&self.db).into();
            self.compaction.wake();
        }
        files.clone()
    }

    pub fn measure_headroom(&self) {
        let _alone = self.headroom.measuring.lock();
        let (before, files) = (self.measured(), self.files());
        let on_disk =
            if self.compaction.is_running() { bytes_on_disk(&self.folder.state_path(), &files) } else { 0 };
        let written = on_disk.saturating_sub(self.count(properties::TOTAL_SST_FILES_SIZE));
        let limits = Limits::fitting(self.free_disk().saturating_add(written), bytes_of(files.all()));
        let planner = Planner { files: &files, limits };
        let (claim, fill, new_bytes) = (planner.claim(), planner.fill(), bytes_of(&files.new));
        let backlog = (fill >= tuning::BACKLOG_FILL && self.compaction.is_working()).then(|| Backlog {
            since: before
                .backlog
                .filter(|_| new_bytes >= before.new_bytes)
                .map_or_else(Instant::now, |it| it.since),
            room_bytes: ((tuning::CROWDED_FILL / fill - 1.0) * new_bytes as f64) as u64,
        });
        self.leisure.set_behind(backlog.is_some() || self.is_short_of_room());
        *self.headroom.measured.lock() =
            Measured { limits, claim: claim.saturating_sub(written), new_bytes, fill, backlog };
        self.renew_sizes(bytes_of(files.all()));
        if limits != before.limits {
            self.compaction.wake();
        }
    }
}

/// Of all files of rows. The kernel is asked only about those that are not `listed`, which are few.
fn bytes_on_disk(state: &Path, listed: &Files) -> u64 {
    let known =
        HashMap::<_, _>::from_iter(listed.all().map(|it| (it.name.trim_start_matches('/'), it.bytes)));
    let bytes = |file: fs::DirEntry| {
        let name = file.file_name().into_string().ok().filter(|it| it.ends_with(".sst"))?;
        known.get(&*name).copied().or_else(|| Some(file.metadata().ok()?.len()))
    };
    fs::read_dir(state).into_iter().flatten().flatten().filter_map(bytes).sum()
}
