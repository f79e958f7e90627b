//! A backup's place, in a folder or a bucket: files of rows, and sealed ones that are written last and hold their hashes.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io;
use std::path::Path as Folder;

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use futures_util::TryStreamExt;
use object_store::local::LocalFileSystem;
use object_store::path::Path;
use object_store::prefix::PrefixStore;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use parking_lot::Mutex;
use rustix::fs::Mode;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tidewell_model::Json;
use tidewell_model::backup::GivenUp;
use tokio::runtime::Runtime;

use super::old_versions::{OldVersions, Versioned};

/// It rises with the format of the rows. Format 1 has those of stored formats 1 and 2, and format 2 those of 3.
const FORMAT: u32 = 3;
/// Points and layers, with the rows of stored format 4.
pub const CONTINUOUS_FORMAT: u32 = 4;
pub const MANIFEST: &str = "manifest.json";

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

/// The manifest of a continuous backup, which is written first.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Continuous {
    pub cluster: String,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct RowFile {
    pub name: String,
    pub bytes: u64,
    blake3: String,
}

/// Reading it again would not help.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Damaged(pub String);

/// A write that failed may have arrived all the same.
#[derive(Debug, thiserror::Error)]
#[error("{0} cannot be read back")]
pub struct Unconfirmed(String);

/// What a manifest or a point holds.
#[derive(Serialize, Deserialize)]
pub struct Sealed<T = serde_json::Value> {
    format: u32,
    blake3: String,
    backup: T,
    #[serde(skip)]
    path: String,
}

impl Sealed {
    pub fn is_continuous(&self) -> bool {
        self.format == CONTINUOUS_FORMAT
    }

    pub fn open<T: Serialize + DeserializeOwned>(self) -> Result<T> {
        let sound = serde_json::from_value(self.backup)
            .ok()
            .filter(|it| hash(Json::of(it).as_bytes()) == self.blake3);
        Ok(sound.ok_or_else(|| Damaged(format!("{} is damaged", self.path)))?)
    }
}

fn sealed_bytes(format: u32, backup: &impl Serialize) -> Result<Vec<u8>> {
    let sealed = Sealed { format, blake3: hash(Json::of(backup).as_bytes()), backup, path: String::new() };
    Ok(serde_json::to_vec_pretty(&sealed)?)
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

/// A backup to `s3:/bucket` must not end up on this machine's disk.
fn is_folder(place: &str) -> bool {
    !place.contains("://") && !place.to_lowercase().starts_with("s3:")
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
    old_versions: Option<OldVersions>,
    runtime: Runtime,
}

impl Archive {
    /// For writing.
    pub fn create(place: &str) -> Result<Self> {
        if is_folder(place) {
            // The files hold every space's data, and the folder may be one that others can enter.
            rustix::process::umask(Mode::RWXG | Mode::RWXO);
            let made = make_folder(Folder::new(place), |parent| File::open(parent)?.sync_all());
            made.with_context(|| format!("cannot make the folder {place}"))?;
        }
        Self::open(place)
    }

    /// A single backup must not replace another.
    pub fn check_is_free(&self) -> Result<()> {
        match self.get(MANIFEST) {
            // Wrong keys fail the first write, and a manifest that is there fails the last.
            Err(error) if is_denied(&error) => {}
            found => ensure!(found?.is_none(), taken(&self.place)),
        }
        Ok(())
    }

    pub fn open(place: &str) -> Result<Self> {
        tidewell_node::install_cryptography();
        let mut old_versions = None;
        let store: Box<dyn ObjectStore> = match place.split_once("://") {
            None if is_folder(place) => {
                ensure!(Folder::new(place).is_dir(), "there is no folder {place}");
                Box::new(
                    LocalFileSystem::new_with_prefix(place)?.with_fsync(true).with_automatic_cleanup(true),
                )
            }
            Some(("s3", rest)) => {
                let (bucket, prefix) = rest.split_once('/').unwrap_or((rest, ""));
                ensure!(!bucket.is_empty(), "{place} names no bucket");
                let (place, link) = (Path::parse(prefix)?, Versioned::default());
                let bucket = super::bucket::open(bucket, link.clone())?;
                old_versions = Some(OldVersions { bucket: bucket.clone(), place: place.clone(), link });
                Box::new(PrefixStore::new(bucket, place))
            }
            _ => bail!("{place} is neither a folder nor a URL such as s3://BUCKET/PATH"),
        };
        let runtime = tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build()?;
        Ok(Self { place: place.into(), store, old_versions, runtime })
    }

    /// For files whose names begin so.
    pub fn draft(&self, prefix: String) -> Draft<'_> {
        Draft { archive: self, prefix, names: Mutex::default() }
    }

    /// Ends a single backup.
    pub fn finish(&self, backup: &Manifest, files: &Draft<'_>) -> Result<()> {
        let is_ours = self.seal(MANIFEST, FORMAT, backup)?;
        files.or_discard(|| if is_ours { Ok(()) } else { Err(taken(&self.place)) })
    }

    /// False if another file has the name.
    pub fn seal(&self, name: &str, format: u32, backup: &impl Serialize) -> Result<bool> {
        let bytes = sealed_bytes(format, backup)?;
        let Err(error) = self.put(name, bytes.clone(), PutMode::Create) else { return Ok(true) };
        match self.get(name) {
            // Perhaps only the answer was lost.
            Ok(Some(found)) => Ok(found == bytes),
            Ok(None) => Err(error),
            Err(_) => Err(error.context(Unconfirmed(self.path(name)))),
        }
    }

    /// Replaces a sealed file.
    pub fn reseal(&self, name: &str, format: u32, backup: &impl Serialize) -> Result<()> {
        self.put(name, sealed_bytes(format, backup)?, PutMode::Overwrite)
    }

    pub fn manifest(&self) -> Result<Sealed> {
        let missing = "is missing, so this is no backup, or one that was never finished";
        Ok(self.sealed(MANIFEST)?.ok_or_else(|| Damaged(format!("{} {missing}", self.path(MANIFEST))))?)
    }

    pub fn sealed(&self, name: &str) -> Result<Option<Sealed>> {
        let (Some(bytes), path) = (self.get(name)?, self.path(name)) else { return Ok(None) };
        let sealed: Sealed = serde_json::from_slice(&bytes).context(Damaged(format!("{path} is damaged")))?;
        if !(1..=CONTINUOUS_FORMAT).contains(&sealed.format) {
            let unknown = format!("{path} has format {}, which this version cannot read", sealed.format);
            // The hash leaves the format out. The manifest names that of the whole place.
            ensure!(name == MANIFEST, Damaged(unknown));
            anyhow::bail!(unknown);
        }
        Ok(Some(Sealed { path, ..sealed }))
    }

    pub fn read(&self, file: &RowFile) -> Result<Bytes> {
        let damaged = |how: &str| Damaged(format!("{} {how}", self.path(&file.name)));
        let bytes = self.get(&file.name)?.ok_or_else(|| damaged("is missing"))?;
        ensure!(
            bytes.len() as u64 == file.bytes,
            damaged(&format!("has {} bytes, and not {}", bytes.len(), file.bytes))
        );
        ensure!(hash(&bytes) == file.blake3, damaged("is damaged"));
        Ok(bytes)
    }

    pub fn has(&self, name: &str) -> Result<bool> {
        Ok(self.get(name)?.is_some())
    }

    /// By the place's own clock.
    pub fn written_at(&self, name: &str) -> Result<jiff::Timestamp> {
        let file = self.ask(async || self.store.head(&name.into()).await);
        let file = file.with_context(|| format!("cannot read {}", self.path(name)))?;
        Ok(jiff::Timestamp::from_millisecond(file.last_modified.timestamp_millis())?)
    }

    /// The names and sizes of all files below a folder.
    pub fn list(&self, folder: &str) -> Result<BTreeMap<String, u64>> {
        let files = self.ask(async || {
            let files = self.store.list(Some(&folder.into()));
            files.map_ok(|file| (file.location.into(), file.size)).try_collect().await
        });
        files.with_context(|| format!("cannot list {}", self.path(folder)))
    }

    pub fn delete(&self, name: &str) -> Result<()> {
        match self.ask(async || self.store.delete(&name.into()).await) {
            Err(object_store::Error::NotFound { .. }) => Ok(()),
            deleted => deleted.with_context(|| format!("cannot delete {}", self.path(name))),
        }
    }

    /// Frees the room of a folder's deleted files, which are chosen by the rest of their names.
    pub fn erase_deleted(&self, folder: &str, is_chosen: impl Fn(&str) -> bool) -> Result<()> {
        let Some(versions) = &self.old_versions else { return Ok(()) };
        let erased = self.runtime.block_on(versions.erase(folder, is_chosen));
        erased.with_context(|| format!("cannot erase the old versions in {}", self.path(folder)))
    }

    /// Those whose names sort from `first` on. A bucket lists no others, however many it has.
    pub fn folders_from(&self, parent: &str, first: &str) -> Result<BTreeSet<String>> {
        let folders = self.ask(async || {
            let files =
                self.store.list_with_offset(Some(&parent.into()), &format!("{parent}/{first}").into());
            let folder_of =
                |file: object_store::ObjectMeta| Some(file.location.parts().nth(1)?.as_ref().to_owned());
            files.map_ok(folder_of).try_collect::<BTreeSet<_>>().await
        });
        let listed =
            folders.with_context(|| format!("cannot list {}", self.path(parent)))?.into_iter().flatten();
        Ok(listed.chain(self.folders_on_disk(parent)?).filter(|name| name.as_str() >= first).collect())
    }

    pub fn has_folder(&self, parent: &str, name: &str) -> Result<bool> {
        Ok(!self.list(&format!("{parent}/{name}"))?.is_empty()
            || self.folders_on_disk(parent)?.iter().any(|it| it == name))
    }

    /// No listing shows the half-written files that a crash has left on a disk.
    fn folders_on_disk(&self, parent: &str) -> Result<Vec<String>> {
        let parent = Folder::new(&self.place).join(parent);
        if !is_folder(&self.place) || !parent.exists() {
            return Ok(Vec::new());
        }
        fs::read_dir(parent)?.map(|folder| Ok(folder?.file_name().to_string_lossy().into())).collect()
    }

    /// An empty file, which fits in a full place.
    pub fn touch(&self, name: &str) -> Result<()> {
        self.put(name, Vec::new(), PutMode::Overwrite)
    }

    /// Lists nothing else, unlike [`Self::delete_folders`].
    pub fn delete_folder(&self, parent: &str, name: &str) -> Result<()> {
        self.list(&format!("{parent}/{name}"))?.keys().try_for_each(|file| self.delete(file))?;
        self.delete_folders_on_disk(parent, |it| it == name)
    }

    /// Deletes the folders in `parent` whose names are chosen, with all that they hold.
    pub fn delete_folders(&self, parent: &str, is_chosen: impl Fn(&str) -> bool) -> Result<()> {
        for file in self.list(parent)?.keys().filter(|file| file.split('/').nth(1).is_some_and(&is_chosen)) {
            self.delete(file)?;
        }
        self.delete_folders_on_disk(parent, is_chosen)
    }

    fn delete_folders_on_disk(&self, parent: &str, is_chosen: impl Fn(&str) -> bool) -> Result<()> {
        for folder in self.folders_on_disk(parent)?.iter().filter(|it| is_chosen(it)) {
            fs::remove_dir_all(Folder::new(&self.place).join(parent).join(folder))?;
        }
        Ok(())
    }

    pub fn place(&self) -> &str {
        &self.place
    }

    pub fn path(&self, name: &str) -> String {
        format!("{}/{name}", self.place.trim_end_matches('/'))
    }

    fn ask<T>(&self, request: impl AsyncFn() -> object_store::Result<T>) -> object_store::Result<T> {
        match self.runtime.block_on(request()) {
            Err(error) if super::bucket::is_signature_too_old(&error) => self.runtime.block_on(request()),
            answer => answer,
        }
    }

    fn put(&self, name: &str, bytes: Vec<u8>, mode: PutMode) -> Result<()> {
        let bytes = Bytes::from(bytes);
        let written = self
            .ask(async || self.store.put_opts(&name.into(), bytes.clone().into(), mode.clone().into()).await);
        written.map(drop).with_context(|| format!("cannot write {}", self.path(name)))
    }

    fn get(&self, name: &str) -> Result<Option<Bytes>> {
        match self.ask(async || self.store.get(&name.into()).await?.bytes().await) {
            Ok(bytes) => Ok(Some(bytes)),
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            Err(error @ object_store::Error::PermissionDenied { .. }) => {
                Err(error).context(format!("{} is missing, or these keys may not read it", self.path(name)))
            }
            Err(error) => Err(error).with_context(|| format!("cannot read {}", self.path(name))),
        }
    }
}

/// The files of one attempt, which nothing lists yet.
pub struct Draft<'a> {
    archive: &'a Archive,
    prefix: String,
    names: Mutex<Vec<String>>,
}

impl Draft<'_> {
    pub fn add(&self, extension: &str, bytes: Vec<u8>) -> Result<RowFile> {
        let mut names = self.names.lock();
        let name = format!("{}{:06}.{extension}", self.prefix, names.len());
        names.push(name.clone());
        drop(names);
        let file = RowFile { name, bytes: bytes.len() as u64, blake3: hash(&bytes) };
        self.archive.put(&file.name, bytes, PutMode::Overwrite).map(|()| file)
    }

    /// Deletes the files if `work` fails. Those of the next attempt have other names.
    pub fn or_discard<T>(&self, work: impl FnOnce() -> Result<T>) -> Result<T> {
        work().inspect_err(|_| {
            if let Err(error) = self.names.lock().iter().try_for_each(|name| self.archive.delete(name)) {
                eprintln!("The files {}* are not needed, and could not be deleted: {error:#}", self.prefix);
            }
        })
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
        assert_eq!(
            [1, 2, 1].map(|id| archive.finish(&backup(id), &archive.draft(String::new())).is_ok()),
            [true, false, true]
        );
        assert_eq!(archive.manifest().unwrap().open::<Manifest>().unwrap().id, 1);
    }

    #[test]
    fn a_bucket_that_lacks_a_slash_is_not_taken_for_a_folder() {
        for place in ["s3:/bucket/live", "S3:bucket"] {
            assert!(Archive::create(place).is_err_and(|it| it.to_string().contains("s3://BUCKET/PATH")));
        }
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
