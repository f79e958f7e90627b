//! A node's data folder: whose it is, in which format, and whether it can be trusted.
//!
//! The label is written after the log and the state have been created, and removed before they are set
//! aside. So a folder is whole if it has all three and fresh if it has none. Anything else is corrupt.

use std::cmp::Reverse;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use walkdir::WalkDir;
use xxhash_rust::xxh3::xxh3_64;

const FORMAT: u32 = 1;
const FORMAT_PREFIX: &str = "tidewell data format ";
const OWNER_PREFIX: &str = "node ";

const LABEL: &str = "LABEL";
/// Left by a node that met damage which opening the folder would not find again.
const DAMAGE_NOTE: &str = "DAMAGED";
const LOG: &str = "log";
const STATE: &str = "state";
const ASIDE_PREFIX: &str = "corrupt-";
const ASIDE_KEPT: usize = 3;

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("another process is using the data folder")]
    Locked,
    #[error("the data folder has format {0}, and this version of tidewell knows only format {FORMAT}")]
    UnknownFormat(u32),
    #[error("the data folder belongs to the node {owner}, not to {name}")]
    OtherNode { owner: String, name: String },
    /// [`DataFolder::set_aside`] lets the node start empty.
    #[error("the data folder is corrupt: {0}")]
    Corrupt(String),
    /// Says nothing against the data: a full disk, a missing permission, too many open files.
    #[error("cannot open the data folder: {0}")]
    Io(#[from] io::Error),
}

/// Locked against other processes while it lives.
pub struct DataFolder {
    path: PathBuf,
    name: String,
    handle: File,
}

impl DataFolder {
    /// Creates the folder if need be, and locks it for the node `name`.
    pub fn lock(path: &Path, name: &str) -> Result<DataFolder, OpenError> {
        fs::create_dir_all(path)?;
        let handle = File::open(path)?;
        handle.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => OpenError::Locked,
            TryLockError::Error(error) => OpenError::Io(error),
        })?;
        Ok(DataFolder { path: path.canonicalize()?, name: name.to_owned(), handle })
    }

    /// Moves the data into a new subfolder, which is returned, and leaves the folder fresh.
    pub fn set_aside(&self) -> io::Result<PathBuf> {
        let mut earlier = self.aside_numbers()?;
        let aside = self.aside_path(earlier.iter().max().map_or(1, |last| last.saturating_add(1)));
        // The smallest go first: a disk that goes bad at every start must not push out the one with the data.
        earlier.sort_by_cached_key(|&number| Reverse((bytes_in(&self.aside_path(number)), number)));
        for &number in earlier.iter().skip(ASIDE_KEPT - 1) {
            tracing::warn!(folder = %self.aside_path(number).display(), "deleting earlier corrupt data");
            fs::remove_dir_all(self.aside_path(number))?;
        }
        fs::create_dir(&aside)?;
        for part in [LABEL, LOG, STATE, DAMAGE_NOTE].into_iter().filter(|part| self.has(part)) {
            fs::rename(self.path.join(part), aside.join(part))?;
            self.handle.sync_all()?;
        }
        Ok(aside)
    }

    fn aside_path(&self, number: u64) -> PathBuf {
        self.path.join(format!("{ASIDE_PREFIX}{number}"))
    }

    fn aside_numbers(&self) -> io::Result<Vec<u64>> {
        let entries = fs::read_dir(&self.path)?.collect::<io::Result<Vec<_>>>()?;
        let number = |entry: &fs::DirEntry| {
            let number = entry.file_name().to_str()?.strip_prefix(ASIDE_PREFIX)?.parse().ok()?;
            (entry.path() == self.aside_path(number) && entry.path().is_dir()).then_some(number)
        };
        Ok(entries.iter().filter_map(number).collect())
    }

    pub(super) fn log_path(&self) -> PathBuf {
        self.path.join(LOG)
    }

    pub(super) fn state_path(&self) -> PathBuf {
        self.path.join(STATE)
    }

    /// Whether the folder is fresh; false if it is whole and this node's.
    pub(super) fn is_fresh(&self) -> Result<bool, OpenError> {
        if self.has(LABEL) {
            self.check_label(&String::from_utf8_lossy(&fs::read(self.path.join(LABEL))?))?;
        }
        if self.has(DAMAGE_NOTE) {
            let note = fs::read(self.path.join(DAMAGE_NOTE))?;
            return Err(OpenError::Corrupt(String::from_utf8_lossy(&note).into()));
        }
        let missing: Vec<_> = [LABEL, LOG, STATE].into_iter().filter(|part| !self.has(part)).collect();
        match missing.len() {
            0 => Ok(false),
            3 => Ok(true),
            _ => Err(OpenError::Corrupt(format!("it lacks {}", missing.join(" and ")))),
        }
    }

    /// Makes a newly created log and state durable, and declares the folder whole.
    pub(super) fn write_label(&self) -> io::Result<()> {
        // raft-engine syncs its folder when it rotates a file, but not when it creates the first.
        File::open(self.log_path())?.sync_all()?;
        self.handle.sync_all()?;
        self.write_durably(LABEL, &label(&self.name))?;
        self.path.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
    }

    /// Makes the next start find the folder corrupt. Without that, the node would fail there again and again.
    pub(super) fn note_damage(&self, damage: &str) {
        if let Err(error) = self.write_durably(DAMAGE_NOTE, damage) {
            tracing::error!(%error, damage, "cannot note that the data folder is corrupt");
        }
    }

    fn check_label(&self, found: &str) -> Result<(), OpenError> {
        let field = |prefix| found.lines().find_map(|line| line.strip_prefix(prefix));
        match (field(FORMAT_PREFIX).and_then(|format| format.parse().ok()), field(OWNER_PREFIX)) {
            (Some(format), _) if format != FORMAT => Err(OpenError::UnknownFormat(format)),
            _ if found == label(&self.name) => Ok(()),
            (_, Some(owner)) if found == label(owner) => {
                Err(OpenError::OtherNode { owner: owner.to_owned(), name: self.name.clone() })
            }
            _ => Err(OpenError::Corrupt(format!("its {LABEL} file is damaged"))),
        }
    }

    fn has(&self, part: &str) -> bool {
        self.path.join(part).exists()
    }

    fn write_durably(&self, name: &str, text: &str) -> io::Result<()> {
        let mut file = File::create(self.path.join(name))?;
        file.write_all(text.as_bytes())?;
        file.sync_all()?;
        self.handle.sync_all()
    }
}

fn bytes_in(folder: &Path) -> u64 {
    let files = WalkDir::new(folder).into_iter().flatten().filter_map(|entry| entry.metadata().ok());
    files.map(|file| file.len()).sum()
}

/// The checksum tells a damaged name from another node's.
fn label(name: &str) -> String {
    format!("{FORMAT_PREFIX}{FORMAT}\n{OWNER_PREFIX}{name}\nchecksum {:016x}\n", xxh3_64(name.as_bytes()))
}
