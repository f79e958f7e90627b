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

use crate::disk::tuning::{self, Budget};
use crate::disk::{DataFolder, page_cache};

const OPEN_FILES: i32 = 128;

pub struct Frozen {
    pub db: DB,
    links: Links,
}

pub struct Links {
    folder: TempDir,
    state: PathBuf,
}

impl Frozen {
    pub fn open(folder: &DataFolder) -> Result<Self, String> {
        let links = Links::make(folder)?;
        let db = open_unused(links.path(), true).map_err(|error| links.describe(&error))?;
        Ok(Self { db, links })
    }

    /// As the engine would report it.
    pub fn describe(&self, error: &rocksdb::Error) -> String {
        self.links.describe(error.as_ref())
    }
}

impl Links {
    pub fn make(data: &DataFolder) -> Result<Self, String> {
        let unlinked = |error: io::Error| format!("cannot link the state's files: {error}");
        let (state, folder) = (data.state_path(), data.new_temporary().map_err(unlinked)?);
        let copy = |name: &str| {
            let bytes = page_cache::bytes_on_disk(&state.join(name));
            let bytes = bytes.map_err(|error| format!("IO error: While pread {name}: {error}"))?;
            fs::write(folder.path().join(name), bytes).map_err(unlinked)
        };
        let names = || -> io::Result<Vec<String>> {
            fs::read_dir(&state)?.map(|entry| Ok(entry?.file_name().to_string_lossy().into())).collect()
        };
        copy("CURRENT")?;
        // It is only appended to, and a last record that is cut short counts as not written.
        names()
            .map_err(unlinked)?
            .iter()
            .filter(|it| it.starts_with("MANIFEST-"))
            .try_for_each(|it| copy(it))?;
        // A file is there before the manifest names it.
        for name in names().map_err(unlinked)?.iter().filter(|it| it.ends_with(".sst")) {
            symlink(state.join(name), folder.path().join(name)).map_err(unlinked)?;
        }
        Ok(Self { folder, state })
    }

    pub fn path(&self) -> &Path {
        self.folder.path()
    }

    pub fn describe(&self, error: &str) -> String {
        error.replace(&*self.path().to_string_lossy(), &self.state.to_string_lossy())
    }
}

/// Nothing may have `folder` open for writing.
pub fn open_unused(folder: &Path, is_direct: bool) -> Result<DB, String> {
    let mut options = tuning::database(&Budget::of(0), false);
    options.set_use_direct_reads(is_direct);
    options.set_max_open_files(OPEN_FILES);
    // So that a damaged file fails the reads that need it, and not those of every copy.
    options.set_paranoid_checks(false);
    super::manifest::open_for_reading(&options, folder)
}
