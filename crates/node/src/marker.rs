//! A store's marker: a few bytes of shared memory, which outlive the process and which no disk's snapshot holds.

use std::fs::{self, File};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;

use anyhow::{Context, Result, ensure};
use memmap2::MmapRaw;
use rustix::fs::{FallocateFlags, OFlags, fallocate};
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
pub(crate) fn open(secrets: &Secrets, store: &str) -> Marker {
    let map = |path: PathBuf| Mapping::of(&path).with_context(|| path.display().to_string());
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
    _lock: File,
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
        Ok(Self { memory: MmapRaw::map_raw(&file)?, _lock: file })
    }
}

impl AsRef<[AtomicU64]> for Mapping {
    fn as_ref(&self) -> &[AtomicU64] {
        // SAFETY: the mapping starts at a page, is long enough and lives as long as `self`. Any bits are valid atomics.
        unsafe { &*self.memory.as_ptr().cast::<MarkerWords>() }
    }
}
