//! A backup in a folder or a bucket: files of rows, and a manifest that is written last and holds their hashes.

use std::fs::{self, File};
use std::io;
use std::path::Path as Folder;

use anyhow::{Context, Result, bail, ensure};
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use rustix::fs::Mode;
use serde::{Deserialize, Serialize};
use tidewell_model::Json;
use tidewell_model::backup::{GivenUp, Piece};
use tokio::runtime::Runtime;

/// It rises with the format of the rows. Format 1 has those of stored formats 1 and 2, and format 2 those of 3.
const FORMAT: u32 = 3;
const MANIFEST: &str = "manifest.json";

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "camelCase")]
pub struct Manifest {
    pub id: u64,
    pub taken_at: String,
    pub spaces: u64,
    pub documents: u64,
    pub files: Vec<RowFile>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub given_up: Vec<GivenUp>,
}

#[derive(Serialize, Deserialize)]
pub struct RowFile {
    name: String,
    pub bytes: u64,
    blake3: String,
}

/// What `manifest.json` holds.
#[derive(Serialize, Deserialize)]
struct Sealed<T> {
    format: u32,
    blake3: String,
    backup: T,
}

fn hash(bytes: &[u8]) -> String {
    blake3::hash(bytes).to_string()
}

/// A new folder outlasts a loss of power only once the one that lists it is synced.
fn make_folder(folder: &Folder, sync: impl FnMut(&Folder) -> io::Result<()>) -> io::Result<()> {
    let folder = std::path::absolute(folder)?;
    let missing = folder.ancestors().take_while(|it| !it.exists()).count();
    fs::create_dir_all(&folder)?;
    folder.ancestors().skip(1).take(missing).try_for_each(sync)
}

fn taken(place: &str) -> anyhow::Error {
    anyhow::anyhow!("{place} holds a backup already; give each its own place")
}

/// AWS says so of a missing object too, to a role without `s3:ListBucket`.
fn is_denied(error: &anyhow::Error) -> bool {
    matches!(error.downcast_ref(), Some(object_store::Error::PermissionDenied { .. }))
}

pub struct Archive {
    place: String,
    store: Box<dyn ObjectStore>,
    runtime: Runtime,
}

impl Archive {
    /// For a new backup, which must not replace another.
    pub fn create(place: &str) -> Result<Self> {
        if !place.contains("://") {
            // The files hold every space's data, and the folder may be one that others can enter.
            rustix::process::umask(Mode::RWXG | Mode::RWXO);
            let made = make_folder(Folder::new(place), |parent| File::open(parent)?.sync_all());
            made.with_context(|| format!("cannot make the folder {place}"))?;
        }
        let archive = Self::open(place)?;
        match archive.get(MANIFEST) {
            // Wrong keys fail the first write, and a manifest that is there fails the last.
            Err(error) if is_denied(&error) => {}
            found => ensure!(found?.is_none(), taken(place)),
        }
        Ok(archive)
    }

    pub fn open(place: &str) -> Result<Self> {
        tidewell_node::install_cryptography();
        let store: Box<dyn ObjectStore> = match place.split_once("://") {
            None => {
                ensure!(Folder::new(place).is_dir(), "there is no folder {place}");
                Box::new(LocalFileSystem::new_with_prefix(place)?.with_fsync(true))
            }
            Some(("s3", rest)) => {
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                ensure!(!bucket.is_empty(), "{place} names no bucket");
                Box::new(PrefixStore::new(super::bucket::open(bucket)?, Path::parse(prefix)?))
            }
            Some(_) => bail!("{place} is neither a folder nor a URL such as s3://BUCKET/PATH"),
        };
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        Ok(Self { place: place.into(), store, runtime })
    }

    /// Adds a file to a backup that is being made.
    pub fn add(&self, manifest: &mut Manifest, pieces: &[Piece]) -> Result<()> {
        let bytes = postcard::to_stdvec(pieces)?;
        let name = format!("{:013x}-{:06}.rows", manifest.id, manifest.files.len());
        let file = RowFile { name, bytes: bytes.len() as u64, blake3: hash(&bytes) };
        self.put(&file.name, bytes, PutMode::Overwrite)?;
        manifest.files.push(file);
        Ok(())
    }

    pub fn finish(&self, backup: &Manifest) -> Result<()> {
        let sealed = Sealed { format: FORMAT, blake3: hash(Json::of(backup).as_bytes()), backup };
        let bytes = serde_json::to_vec_pretty(&sealed)?;
        let Err(error) = self.put(MANIFEST, bytes.clone(), PutMode::Create) else { return Ok(()) };
        match self.get(MANIFEST) {
            // Only the answer was lost.
            Ok(Some(found)) if found == bytes => Ok(()),
            Ok(Some(_)) => self.discard(backup).and(Err(taken(&self.place))),
            _ => Err(error),
        }
    }

    /// Deletes the files of an attempt that has failed.
    pub fn discard(&self, manifest: &Manifest) -> Result<()> {
        let delete = |file: &RowFile| self.runtime.block_on(self.store.delete(&file.name.as_str().into()));
        Ok(manifest.files.iter().try_for_each(delete)?)
    }

    pub fn manifest(&self) -> Result<Manifest> {
        let bytes = self.get(MANIFEST)?.with_context(|| {
            format!(
                "{} is missing, so this is no backup, or one that was never finished",
                self.path(MANIFEST)
            )
        })?;
        let damaged = || format!("{} is damaged", self.path(MANIFEST));
        let sealed: Sealed<serde_json::Value> = serde_json::from_slice(&bytes).with_context(damaged)?;
        let format = sealed.format;
        ensure!(
            (1..=FORMAT).contains(&format),
            "{} has format {format}, which this version cannot read",
            self.path(MANIFEST)
        );
        let manifest = serde_json::from_value(sealed.backup).with_context(damaged)?;
        ensure!(hash(Json::of(&manifest).as_bytes()) == sealed.blake3, damaged());
        Ok(manifest)
    }

    pub fn read(&self, file: &RowFile) -> Result<Vec<Piece>> {
        let path = self.path(&file.name);
        let bytes = self.get(&file.name)?.with_context(|| format!("{path} is missing"))?;
        ensure!(bytes.len() as u64 == file.bytes, "{path} has {} bytes, and not {}", bytes.len(), file.bytes);
        ensure!(hash(&bytes) == file.blake3, "{path} is damaged");
        postcard::from_bytes(&bytes).with_context(|| format!("{path} is not a file of rows"))
    }

    fn path(&self, name: &str) -> String {
        format!("{}/{name}", self.place.trim_end_matches('/'))
    }

    fn put(&self, name: &str, bytes: Vec<u8>, mode: PutMode) -> Result<()> {
        let written = self.runtime.block_on(self.store.put_opts(&name.into(), bytes.into(), mode.into()));
        written.map(drop).with_context(|| format!("cannot write {}", self.path(name)))
    }

    fn get(&self, name: &str) -> Result<Option<Vec<u8>>> {
        match self.runtime.block_on(async { self.store.get(&name.into()).await?.bytes().await }) {
            Ok(bytes) => Ok(Some(bytes.into())),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error @ object_store::Error::PermissionDenied { .. }) => {
                Err(error).context(format!("{} is missing, or these keys may not read it", self.path(name)))
            }
            Err(error) => Err(error).with_context(|| format!("cannot read {}", self.path(name))),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn of_two_backups_that_share_a_place_the_second_to_finish_fails() {
        let place = tempfile::tempdir().unwrap();
        let archive = Archive::open(place.path().to_str().unwrap()).unwrap();
        let backup = |id| Manifest {
            id,
            taken_at: String::new(),
            spaces: 0,
            documents: 0,
            files: Vec::new(),
            given_up: Vec::new(),
        };
        assert_eq!([1, 2, 1].map(|id| archive.finish(&backup(id)).is_ok()), [true, false, true]);
        assert_eq!(archive.manifest().unwrap().id, 1);
    }

    #[test]
    fn each_folder_that_gains_an_entry_is_synced() {
        let (top, mut synced) = (tempfile::tempdir().unwrap(), Vec::new());
        let note = |parent: &Folder| {
            synced.push(parent.to_owned());
            Ok(())
        };
        make_folder(&top.path().join("week/monday"), note).unwrap();
        assert_eq!(synced, [top.path().join("week"), top.path().into()]);
    }
}
