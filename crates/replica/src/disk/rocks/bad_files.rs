//! The files in which a read or a compaction has met a bad block. They outlast the repair of the copy, since RocksDB
//! can neither compact nor drop them. Being listed here is the only way in which one comes to cost the state.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::{fs, io};

use parking_lot::Mutex;
use tidewell_model::ShardId;
use xxhash_rust::xxh3::xxh3_64;

use super::Rocks;
use crate::WriteError;
use crate::disk::DataFolder;
use crate::disk::blame::blames_the_disk;
use crate::disk::folder::Damage;

/// Among the state's files, so that it outlasts a restart and is set aside with them.
const LIST: &str = "BAD_FILES";

pub(super) struct BadFileList {
    folder: Arc<DataFolder>,
    names: Mutex<BTreeSet<String>>,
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
        let names = match fs::read(folder.state_path().join(LIST)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => BTreeSet::new(),
            bytes => String::from_utf8_lossy(&bytes?).lines().map(String::from).collect(),
        };
        Ok(Self { folder: folder.clone(), names: names.into(), readable: Mutex::default() })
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
        if names.insert(name.into()) {
            tracing::error!(error, "a file of the state is damaged");
            let list = Vec::from_iter(names.iter().map(String::as_str)).join("\n");
            if let Err(error) = self.folder.write_into_state(LIST, &list) {
                tracing::error!(%error, "cannot note a damaged file");
            }
        }
        true
    }
}

/// Judges an error of RocksDB for reads, compactions and the scrub alike. A failed write or sync says nothing against
/// the rows that are stored.
pub(super) fn is_damage(error: &str) -> bool {
    let is_of_a_read =
        ["While pread", "While prefetching", "for random read"].iter().any(|it| error.contains(it));
    error.starts_with("Corruption") || is_of_a_read && blames_the_disk(error)
}

fn unreadable_file(error: &str) -> Option<&str> {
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
            names.retain(|name| files.iter().any(|file| file.name == *name));
        }
        names.first().cloned()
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
        self.folder.note_damage(Damage::InRows, &damage);
        WriteError(format!("state: {damage}"))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
