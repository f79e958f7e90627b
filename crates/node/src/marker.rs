//! A store's marker: a few bytes of shared memory, which outlive the process and which no disk's snapshot holds.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicU64, Ordering};

use anyhow::{Context, Result, ensure};
use memmap2::MmapRaw;
use rustix::fs::{FallocateFlags, OFlags, fallocate};
use tidewell_model::cluster::ClusterId;
use tidewell_replica::{Marker, MarkerWords};

use crate::secrets::Secrets;

const FOLDER: &str = "/dev/shm";
const KERNEL_BOOT_ID: &str = "/proc/sys/kernel/random/boot_id";

/// Where this machine keeps the marker of a cluster's store, until its kernel stops.
pub fn marker_path(secret: &[u8], store: &str) -> Result<PathBuf> {
    let boot = fs::read(KERNEL_BOOT_ID).with_context(|| format!("cannot read {KERNEL_BOOT_ID}"))?;
    let key = blake3::derive_key("tidewell 2027-01 names of markers", secret);
    let digest = blake3::keyed_hash(&key, &boot).to_hex();
    Ok(Path::new(FOLDER).join(format!("tidewell-{store}-{}", &digest[..32])))
}

/// A store is safe without one. Its restarts then wait, as after a loss of power.
pub(crate) fn open(secrets: &Secrets, store: &str, data: &Path, cluster: Option<ClusterId>) -> Marker {
    let map = |path: PathBuf| {
        let mapping = Mapping::of(&path).with_context(|| path.display().to_string())?;
        // An empty folder names no cluster, and a restored one may be mounted elsewhere.
        let folder = fs::canonicalize(data).unwrap_or_else(|_| data.into());
        let of_folder = format!("folder {}", folder.display());
        for owner in cluster.map(|id| format!("cluster {id}")).into_iter().chain([of_folder]) {
            if let Err(error) =
                marker_path(owner.as_bytes(), store).and_then(|alias| mapping.link(&path, &alias))
            {
                tracing::warn!("cannot tell whether this store's marker is its latest: {error:#}");
                mapping.erase();
            }
        }
        Ok(mapping)
    };
    take_over(secrets, store).and_then(map).map(Marker::new).unwrap_or_else(|error| {
        tracing::warn!(
            "this store has no marker, so each of its starts waits for all other voters: {error:#}"
        );
        Marker::default()
    })
}

/// The marker's path. One that is named after the former secret is moved there.
fn take_over(secrets: &Secrets, store: &str) -> Result<PathBuf> {
    let path = marker_path(&secrets.own, store)?;
    if let Some(former) = &secrets.accepted {
        let had_one = fs::exists(&path)?;
        // Of two, either may be stale, and would prove an old disk current.
        if fs::rename(marker_path(former, store)?, &path).is_ok() && had_one {
            fs::remove_file(&path)?;
        }
    }
    Ok(path)
}

struct Mapping {
    memory: MmapRaw,
    /// Locked.
    file: File,
}

impl Mapping {
    fn of(path: &Path) -> Result<Self> {
        let mut options = File::options();
        options.read(true).write(true).create(true).mode(0o600);
        let file = options.custom_flags(OFlags::NOFOLLOW.bits().cast_signed()).open(path)?;
        ensure!(file.metadata()?.uid() == rustix::process::geteuid().as_raw(), "it is another user's");
        file.try_lock().context("another process is using it")?;
        // Otherwise a full file system would show as a signal at the first write.
        fallocate(&file, FallocateFlags::empty(), 0, size_of::<MarkerWords>() as u64)?;
        Ok(Self { memory: MmapRaw::map_raw(&file)?, file })
    }

    /// Gives the marker at `path` a name that no secret changes. If another marker has that name, the store has run
    /// under another secret, and either may be stale.
    fn link(&self, path: &Path, alias: &Path) -> Result<()> {
        if fs::exists(alias)? {
            if fs::symlink_metadata(alias)?.ino() == self.file.metadata()?.ino() {
                return Ok(());
            }
            self.erase();
            Self::of(alias)?.erase();
            fs::remove_file(alias)?;
        }
        Ok(fs::hard_link(path, alias)?)
    }

    fn erase(&self) {
        self.as_ref().iter().for_each(|word| word.store(0, Ordering::Release));
    }
}

impl AsRef<[AtomicU64]> for Mapping {
    fn as_ref(&self) -> &[AtomicU64] {
        // SAFETY: the mapping starts at a page, is long enough and lives as long as `self`. Any bits are valid atomics.
        unsafe { &*self.memory.as_ptr().cast::<MarkerWords>() }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_start_under_another_secret_leaves_no_stale_marker() {
        let cluster = Some(ClusterId::of_a_new_cluster(1));
        let is_kept = |secret: &str, folder: &str, known| {
            let store = format!("test-{}", rand::random::<u64>());
            let start = |secret: &str, folder: &str, cluster| {
                drop(open(&Secrets::only(secret.into()), &store, Path::new(folder), cluster));
            };
            let path = marker_path(b"former", &store).unwrap();
            start("former", "/a", cluster);
            fs::write(&path, [1; 16]).unwrap();
            start(secret, folder, known);
            let words = fs::read(&path).unwrap();
            let files = fs::read_dir(FOLDER).unwrap().flatten();
            for file in files.filter(|it| it.file_name().to_string_lossy().contains(&store)) {
                fs::remove_file(file.path()).unwrap();
            }
            words != [0; 16]
        };
        assert!(is_kept("former", "/a", cluster) && is_kept("former", "/b", cluster));
        assert!(!is_kept("next", "/a", cluster));
        assert!(!is_kept("next", "/a", None));
        assert!(!is_kept("next", "/b", cluster));
    }
}
