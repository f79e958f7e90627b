//! The free disk that compactions need. One deletes its old files only when it has written all the new ones.

use std::fs;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use parking_lot::Mutex;
use rocksdb::properties;

use super::Rocks;

#[derive(Default)]
pub(super) struct Headroom {
    bytes: AtomicU64,
    files: Mutex<Weighed>,
}

/// Weighing goes through every file, so it is done once for each set of them.
#[derive(Default)]
struct Weighed {
    set: u64,
    bytes: u64,
    room: u64,
}

impl Rocks {
    /// The most that compactions of the present files may yet add to the disk, as last measured.
    pub fn room_to_compact(&self) -> u64 {
        self.headroom.bytes.load(Relaxed)
    }

    pub fn measure_headroom(&self) {
        let mut files = self.headroom.files.lock();
        let set = self.count(properties::CURRENT_SUPER_VERSION_NUMBER);
        if files.set != set {
            let bytes = self.count(properties::LIVE_SST_FILES_SIZE);
            *files = Weighed { set, bytes, room: self.room_to_rewrite().unwrap_or(files.room) };
        }
        let is_compacting = self.count(properties::NUM_RUNNING_COMPACTIONS) > 0;
        let taken = if is_compacting { self.bytes_on_disk().saturating_sub(files.bytes) } else { 0 };
        self.headroom.bytes.store(files.room.saturating_sub(taken), Relaxed);
    }

    /// Of all files of rows, also those that are being written.
    fn bytes_on_disk(&self) -> u64 {
        let files = fs::read_dir(self.folder.state_path()).into_iter().flatten().flatten();
        let of_rows = files.filter(|file| file.path().extension().is_some_and(|it| it == "sst"));
        of_rows.flat_map(|file| file.metadata()).map(|about| about.len()).sum()
    }
}
