//! The files in which a read or a compaction has met a bad block. They outlast the repair of the copy, since RocksDB
//! can neither compact nor drop them. Being listed here is the only way in which one comes to cost the state.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::{fs, io};

use parking_lot::Mutex;
use tidewell_model::ShardId;
use xxhash_rust::xxh3::xxh3_64;

use super::Rocks;
use crate::WriteError;
use crate::disk::blame::blames_the_disk;
use crate::disk::folder::Damage;
use crate::disk::{DataFolder, page_cache};

/// Among the state's files, so that it outlasts a restart and is set aside with them.
const LIST: &str = "BAD_FILES";
/// Ends a further line about a file whose bytes are not known to be wrong.
const ONLY_UNREAD: &str = " could not be read";

/// Only the first may pass.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Fault {
    FailedRead,
    WrongBytes,
}

pub(super) struct BadFileList {
    folder: Arc<DataFolder>,
    names: Mutex<BTreeMap<String, Fault>>,
    /// A start would fail, though at no file of rows. It would find that out by itself, so this is not stored.
    has_manifest: AtomicBool,
    readable: Mutex<Readable>,
}

#[derive(Default)]
struct Readable {
    /// The hashes of the errors so far. A compaction meets the same one again and again.
    errors: BTreeSet<u64>,
    /// The copies that have been read whole since the last new error.
    groups: BTreeSet<ShardId>,
}

impl BadFileList {
    pub fn read(folder: &Arc<DataFolder>) -> io::Result<Self> {
        let bytes = match fs::read(folder.state_path().join(LIST)) {
            // The scrub finds them again.
            Err(error) if blames_the_disk(&error.to_string()) => Vec::new(),
            bytes => bytes?,
        };
        let entry = |line: &str| match line.strip_suffix(ONLY_UNREAD) {
            Some(name) => (name.to_owned(), Fault::FailedRead),
            None => (line.to_owned(), Fault::WrongBytes),
        };
        let mut names = BTreeMap::new();
        names.extend(String::from_utf8_lossy(&bytes).lines().map(entry));
        let (has_manifest, readable) = Default::default();
        Ok(Self { folder: folder.clone(), names: names.into(), has_manifest, readable })
    }

    fn save(&self, names: &BTreeMap<String, Fault>) {
        let lines = names.iter().map(|(name, fault)| match fault {
            Fault::FailedRead => format!("{name}\n{name}{ONLY_UNREAD}\n"),
            Fault::WrongBytes => format!("{name}\n"),
        });
        let saved = if names.is_empty() {
            fs::remove_file(self.folder.state_path().join(LIST))
        } else {
            self.folder.write_into_state(LIST, &String::from_iter(lines))
        };
        if let Err(error) = saved {
            tracing::error!(%error, "cannot note the damaged files");
        }
    }

    pub fn set_manifest(&self, is_bad: bool) {
        self.has_manifest.store(is_bad, Relaxed);
    }

    /// Lists the file of rows that an error of RocksDB calls unreadable, and says whether there is one.
    pub fn note(&self, error: &str) -> bool {
        let Some(name) = unreadable_file(error) else { return false };
        let mut readable = self.readable.lock();
        if readable.errors.insert(xxh3_64(error.as_bytes())) {
            readable.groups.clear();
        }
        drop(readable);
        let mut names = self.names.lock();
        let fault = if is_failed_read(error) { Fault::FailedRead } else { Fault::WrongBytes };
        if names.get(name) < Some(&fault) {
            tracing::error!(error, "a file of the state is damaged");
            names.insert(name.into(), fault);
            self.save(&names);
        }
        true
    }
}

/// Judges an error of RocksDB for starts, reads, compactions and the scrub alike. A failed write or sync says nothing against
/// the rows that are stored.
pub(super) fn is_damage(error: &str) -> bool {
    const READS: [&str; 5] =
        ["While pread", "While prefetching", "for random read", "sequentially", "stat a file"];
    // It calls any failure to open a file of rows corruption, and a wrong version in a footer not implemented.
    let is_corruption = ["Corruption", "Not implemented", "NotFound"].iter().any(|it| error.starts_with(it));
    match error.split_once("IO error") {
        Some((_, cause)) => {
            (is_corruption || READS.iter().any(|it| cause.contains(it))) && blames_the_disk(cause)
        }
        None => is_corruption || error.contains("does not exist"),
    }
}

/// The kind of damage that may pass.
pub fn is_failed_read(error: &str) -> bool {
    is_damage(error) && error.contains("IO error") && !error.contains("No such file")
}

pub(super) fn unreadable_file(error: &str) -> Option<&str> {
    let end = error.rfind(".sst").filter(|_| is_damage(error))?;
    let name = &error[error[..end].rfind('/')?..end + ".sst".len()];
    name[1..].starts_with(|first: char| first.is_ascii_digit()).then_some(name)
}

impl Rocks {
    /// One that is still in use.
    pub fn bad_file(&self) -> Option<String> {
        let mut names = self.bad_files.names.lock();
        if !names.is_empty()
            && let Ok(files) = self.db.live_files()
        {
            names.retain(|name, _| files.iter().any(|file| file.name == *name));
        }
        names.keys().next().cloned().or_else(|| self.has_bad_manifest().then(|| "the manifest".into()))
    }

    pub fn has_bad_manifest(&self) -> bool {
        self.bad_files.has_manifest.load(Relaxed)
    }

    pub(super) fn names_a_file_in_use(&self, error: &str) -> bool {
        let files = self.db.live_files().unwrap_or_default();
        unreadable_file(error).is_some_and(|name| files.iter().any(|file| file.name == name))
    }

    /// Takes the files off the list that the disk had failed to read, and reads whole again.
    pub fn reread_bad_files(&self, pace: &impl Fn(u64)) {
        let listed = self.bad_files.names.lock().clone();
        for (name, _) in listed.iter().filter(|(_, fault)| **fault == Fault::FailedRead) {
            let path = self.folder.state_path().join(name.trim_start_matches('/'));
            let is_read = page_cache::read_past(&path, |piece| pace(piece.len() as u64)).is_ok();
            let mut names = self.bad_files.names.lock();
            if is_read && names.get(name) == Some(&Fault::FailedRead) {
                tracing::info!(file = name, "a file of the state can be read again");
                names.remove(name);
                self.bad_files.save(&names);
                *self.bad_files.readable.lock() = Readable::default();
            }
        }
        if self.has_bad_manifest() {
            self.check_opening().ok();
        }
    }

    /// The copies that the known damage has been shown to spare.
    pub fn readable_copies(&self) -> BTreeSet<ShardId> {
        self.bad_files.readable.lock().groups.clone()
    }

    /// Counts the copy among those if `read` succeeds, and no new damage has turned up meanwhile.
    pub fn prove_readable(&self, group: ShardId, read: impl FnOnce() -> bool) -> bool {
        let errors = self.bad_files.readable.lock().errors.len();
        let is_read = read();
        let mut readable = self.bad_files.readable.lock();
        let is_proved = is_read && readable.errors.len() == errors;
        readable.groups.extend(is_proved.then_some(group));
        is_proved
    }

    /// Has the next start set the state aside. The store must stop with the returned error.
    pub fn give_up(&self, file: &str) -> WriteError {
        let damage = format!("{file} has a bad block");
        self.note_last_records();
        self.folder.note_damage(Damage::InRows, &damage);
        WriteError(format!("state: {damage}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_start_blames_the_disk_for_the_same_causes() {
        for (error, is_the_disks) in [
            ("IO error: While reading file sequentially: /a/CURRENT: Input/output error", true),
            ("IO error: While opening a file for sequentially reading: /a/CURRENT: Permission denied", false),
            (
                "Corruption: IO error: While open a file for random read: /a/01.sst: Too many open files",
                false,
            ),
            ("IO error: While appending to file: /a/MANIFEST-000005: No space left on device", false),
        ] {
            assert_eq!([is_damage(error), is_failed_read(error)], [is_the_disks; 2], "{error}");
        }
    }

    #[test]
    fn only_a_failed_read_makes_a_file_bad() {
        for (error, is_bad) in [
            ("Corruption: block checksum mismatch: type = 4  in /a/state/000012.sst offset 0 size 9", true),
            ("IO error: While pread offset 0 len 9: /a/state/000012.sst: Input/output error", true),
            ("IO error: While open a file for random read: /a/000012.sst: No such file or directory", true),
            ("IO error: While open a file for random read: /a/state/000012.sst: Too many open files", false),
            ("IO error: While pread offset 0 len 9: /a/state/000012.sst: No data available", true),
            ("IO error: While open a file for random read: /a/state/000012.sst: Invalid argument", false),
            ("IO error: While appending to file: /a/state/000012.sst: Input/output error", false),
            ("IO error: While fdatasync: /a/state/000012.sst: Input/output error", false),
            ("Corruption: block checksum mismatch: type = 4  in /a.sst/state/incoming offset 0", false),
        ] {
            assert_eq!(unreadable_file(error), is_bad.then_some("/000012.sst"), "{error}");
        }
    }
}
