//! The folder of a test's engine. It is always new, and locked for as long as its process lives.

use std::fs::{self, File, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{env, io};

use rustix::fs::{Access, access, statvfs};

const PREFIX: &str = "tidewell-test-engine-";
/// A younger folder may be about to be locked.
const ABANDONED_AFTER: Duration = Duration::from_secs(60);
/// The store may add a file during a removal.
const REMOVALS: usize = 10;
const IN_MEMORY: &str = "/dev/shm";
/// A container has far less there, as a rule.
const ENOUGH_MEMORY: u64 = 1 << 30;

pub(super) struct Scratch {
    pub path: PathBuf,
    _lock: File,
}

impl Scratch {
    /// It also removes those whose engines were killed together with their tests.
    pub fn new(parent: &Path) -> io::Result<Self> {
        for entry in fs::read_dir(parent)?.flatten() {
            if entry.file_name().to_string_lossy().starts_with(PREFIX) {
                _ = remove_if_abandoned(&entry.path());
            }
        }
        let private = Permissions::from_mode(0o700);
        let path = tempfile::Builder::new().prefix(PREFIX).permissions(private).tempdir_in(parent)?.keep();
        let lock = File::open(&path)?;
        lock.lock()?;
        Ok(Self { path, _lock: lock })
    }

    pub fn remove(&self) {
        (0..REMOVALS).find(|_| fs::remove_dir_all(&self.path).is_ok());
    }
}

/// On a disk, an advance spends most of its time on syncs.
pub(super) fn best_parent() -> PathBuf {
    let has_room = statvfs(IN_MEMORY).is_ok_and(|it| it.f_bavail * it.f_frsize >= ENOUGH_MEMORY);
    let is_usable = has_room && access(IN_MEMORY, Access::WRITE_OK).is_ok();
    if is_usable && env::var_os("TMPDIR").is_none() { IN_MEMORY.into() } else { env::temp_dir() }
}

fn remove_if_abandoned(path: &Path) -> io::Result<()> {
    let about = path.symlink_metadata()?;
    if about.is_dir() && about.modified()?.elapsed().is_ok_and(|age| age > ABANDONED_AFTER) {
        File::open(path)?.try_lock()?;
        fs::remove_dir_all(path)?;
    }
    Ok(())
}
