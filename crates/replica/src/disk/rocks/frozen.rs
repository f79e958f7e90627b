//! A second database with the state's present files, which reads them past all caches.
//!
//! RocksDB leaves it undefined what a read-only opening of a folder in use does. So this one has a folder of its own,
//! with a copy of the manifest and links to the files of rows, which never change. The links are symbolic, so they keep
//! no disk from being freed: reading a file that a compaction has since deleted may fail, and the reader then opens anew.

use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::{fs, io};

use rocksdb::DB;
use tempfile::TempDir;

use crate::disk::DataFolder;
use crate::disk::tuning::{self, Budget};

const PREFIX: &str = "scrub-links-";
const OPEN_FILES: i32 = 128;

pub struct Frozen {
    pub db: DB,
    links: Links,
}

struct Links {
    folder: TempDir,
    state: PathBuf,
}

impl Frozen {
    pub fn open(folder: &DataFolder) -> Result<Self, String> {
        let links = Links::make(folder).map_err(|error| format!("cannot link the state's files: {error}"))?;
        let db = open_unused(links.folder.path(), true).map_err(|error| links.describe(&error))?;
        Ok(Self { db, links })
    }

    /// As the engine would report it.
    pub fn describe(&self, error: &rocksdb::Error) -> String {
        self.links.describe(error)
    }

    /// Those of an earlier process.
    pub fn remove_leftovers(folder: &DataFolder) -> io::Result<()> {
        for entry in fs::read_dir(folder.path())? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with(PREFIX) && entry.file_type()?.is_dir() {
                fs::remove_dir_all(entry.path())?;
            }
        }
        Ok(())
    }
}

impl Links {
    fn make(data: &DataFolder) -> io::Result<Self> {
        let (state, folder) = (data.state_path(), TempDir::with_prefix_in(PREFIX, data.path())?);
        let current = fs::read_to_string(state.join("CURRENT"))?;
        // It is only appended to, and a last record that is cut short counts as not written.
        fs::copy(state.join(current.trim_end()), folder.path().join(current.trim_end()))?;
        fs::write(folder.path().join("CURRENT"), current)?;
        // A file is there before the manifest names it.
        for entry in fs::read_dir(&state)? {
            let entry = entry?;
            if entry.path().extension().is_some_and(|it| it == "sst") {
                symlink(entry.path(), folder.path().join(entry.file_name()))?;
            }
        }
        Ok(Self { folder, state })
    }

    fn describe(&self, error: &rocksdb::Error) -> String {
        error.as_ref().replace(&*self.folder.path().to_string_lossy(), &self.state.to_string_lossy())
    }
}

/// Nothing may have `folder` open for writing.
pub fn open_unused(folder: &Path, is_direct: bool) -> Result<DB, rocksdb::Error> {
    let mut options = tuning::database(&Budget::of(0), false);
    options.set_use_direct_reads(is_direct);
    options.set_max_open_files(OPEN_FILES);
    // So that a damaged file fails the reads that need it, and not those of every copy.
    options.set_paranoid_checks(false);
    DB::open_for_read_only(&options, folder, false)
}
