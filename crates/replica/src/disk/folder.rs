//! A node's data folder: whose it is, in which format, and whether it can be trusted.
//!
//! The label is written after the log and the state have been created, and removed before they are set
//! aside. So a folder is whole if it has all three and fresh if it has none. Anything else is corrupt.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::fs::{self, File, TryLockError};
use std::io::{self, Write};
use std::path::{Path, PathBuf};

use atomic_write_file::AtomicWriteFile;
use parking_lot::Mutex;
use tempfile::TempDir;
use tidewell_model::version::{FIRST, Version, Versions};
use walkdir::WalkDir;

use super::blame::{Unread, blames_the_disk, outlasting};
use super::full::outlasting_a_full_disk;
use super::label::Label;
use super::{DiskLog, page_cache, volumes};

const LABEL: &str = "LABEL";
/// A second label, which tells whose folder it is when the first cannot.
const OWNER: &str = "OWNER";
/// Left by a node that met damage which opening the folder would not find again.
const DAMAGE_NOTE: &str = "DAMAGED";
/// There from the raising of the format until the files have been [wiped](super::Wiper).
const UNWIPED: &str = "UNWIPED";
pub(super) const LOG: &str = "log";
pub(super) const STATE: &str = "state";
/// Beside a state that was set aside while the log was kept, until its rows have been fetched anew.
const REFETCHING: &str = "REFETCHING";
/// Beside such a state, once it has turned out to be sound and needed. The next start moves it back.
const NEEDED: &str = "NEEDED";
const LACKS_ROWS: &str = "it lacks rows that an earlier one has";
const TEMPORARY_PREFIX: &str = "scrub-links-";
const ASIDE_PREFIX: &str = "corrupt-";
const ASIDE_KEPT: usize = 3;

#[derive(Debug, thiserror::Error)]
pub enum OpenError {
    #[error("another process is using the data folder")]
    Locked,
    #[error(
        "the data folder has format {0}, which this release of tidewell does not support; it is unchanged, so start the release that the cluster runs"
    )]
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

#[derive(Clone, Copy)]
pub(super) enum Damage {
    InLog,
    InRows,
}

impl Damage {
    /// How the note begins.
    fn prefix(self) -> &'static str {
        match self {
            Self::InLog => "log: ",
            Self::InRows => "state: ",
        }
    }

    /// Whether the error is about this part alone.
    pub fn explains(self, error: &OpenError) -> bool {
        matches!(error, OpenError::Corrupt(cause) if cause.starts_with(self.prefix()))
    }
}

/// Locked against other processes while it lives.
pub struct DataFolder {
    path: PathBuf,
    name: String,
    handle: File,
    versions: Versions,
    /// As it was last read whole or written, so that a running store does not depend on the file.
    label: Mutex<Option<Label>>,
    /// The files whose reads have already been repeated in vain.
    unreadable: Mutex<BTreeSet<String>>,
}

impl DataFolder {
    /// Creates the folder if need be, and locks it for the node `name`. All that can then be read in it is durable, however
    /// the last process ended.
    pub fn lock(path: &Path, name: &str) -> Result<DataFolder, OpenError> {
        fs::create_dir_all(path)?;
        let handle = File::open(path)?;
        handle.try_lock().map_err(|error| match error {
            TryLockError::WouldBlock => OpenError::Locked,
            TryLockError::Error(error) => OpenError::Io(error),
        })?;
        [LOG, STATE].into_iter().try_for_each(|part| volumes::check_is_mounted(&path.join(part)))?;
        [&path.join(LOG), &path.join(STATE), path].into_iter().try_for_each(page_cache::settle)?;
        Ok(DataFolder {
            path: path.canonicalize()?,
            name: name.to_owned(),
            handle,
            versions: Versions::OF_THIS_RELEASE,
            label: Mutex::default(),
            unreadable: Mutex::default(),
        })
    }

    /// For a build with these versions. Fails if the label has another, before any file is taken for damaged.
    pub fn supporting(mut self, versions: Versions) -> Result<Self, OpenError> {
        self.versions = versions;
        match self.read_label() {
            Err(error @ OpenError::UnknownFormat(_)) => Err(error),
            _ => Ok(self),
        }
    }

    pub(super) fn lock_aside(&self, aside: &Path) -> Result<Self, OpenError> {
        Self::lock(aside, &self.name)
    }

    pub fn path(&self) -> &Path {
        &self.path
    }

    /// Moves the data into a new subfolder, which is returned, and leaves the folder fresh.
    pub fn set_aside(&self) -> io::Result<PathBuf> {
        // Only the log knows which groups they hold.
        self.keep_given_up()?;
        let aside = self.new_aside()?;
        *self.label.lock() = None;
        self.move_parts(&[LABEL, LOG, STATE, DAMAGE_NOTE], &aside)?;
        Ok(aside)
    }

    /// The same for the state alone. The note goes last, so a start after a crash does it all again.
    pub(super) fn set_state_aside(
        &self,
        create_empty: impl FnOnce() -> Result<(), OpenError>,
    ) -> Result<PathBuf, OpenError> {
        let aside = self.new_aside()?;
        File::create(aside.join(REFETCHING))?;
        self.move_parts(&[STATE], &aside)?;
        create_empty()?;
        self.handle.sync_all()?;
        self.move_parts(&[DAMAGE_NOTE], &aside)?;
        Ok(aside)
    }

    /// The states that were set aside since the store last had all its rows and its present log, oldest first.
    pub(super) fn given_up(&self) -> io::Result<Vec<PathBuf>> {
        Ok(self.asides_with(REFETCHING)?.iter().map(|aside| aside.join(STATE)).collect())
    }

    /// The subfolders that have such a file, oldest first.
    pub(super) fn asides_with(&self, mark: &str) -> io::Result<Vec<PathBuf>> {
        let asides = self.aside_numbers()?.into_iter().map(|number| self.aside_path(number));
        Ok(asides.filter(|aside| aside.join(mark).exists()).collect())
    }

    /// Leaves those states to the operator.
    pub(super) fn keep_given_up(&self) -> io::Result<()> {
        self.given_up()?.iter().try_for_each(|state| fs::remove_file(state.with_file_name(REFETCHING)))
    }

    /// Has the next start move back one of those states. The store must stop.
    pub(super) fn want_back(&self, state: &Path) -> io::Result<()> {
        File::create(state.with_file_name(NEEDED))?;
        self.note_damage(Damage::InRows, LACKS_ROWS);
        Ok(())
    }

    /// For a start that moves nothing. The present state is sound, so the store runs on it, and looks again.
    pub(super) fn put_off_moving_back(&self) -> Result<(), OpenError> {
        if self.has_note(LACKS_ROWS) {
            self.raise_format()?;
            self.asides_with(NEEDED)?.iter().try_for_each(|aside| {
                fs::remove_file(aside.join(NEEDED)).and_then(|()| File::open(aside)?.sync_all())
            })?;
            self.remove_note()?;
        }
        Ok(())
    }

    /// The two states change places, by copying if there are two volumes. Says whether they did.
    pub(super) fn move_back_if_wanted(&self) -> io::Result<bool> {
        let Some(old) = self.given_up()?.into_iter().find(|it| it.with_file_name(NEEDED).exists()) else {
            return Ok(false);
        };
        // First, since a second exchange would undo the first.
        fs::remove_file(old.with_file_name(NEEDED))?;
        if self.has(DAMAGE_NOTE)? {
            fs::remove_file(self.path.join(DAMAGE_NOTE))?;
        }
        let state = self.state_path();
        if volumes::is_apart(&state) {
            // After a crash the next start sets aside what is there, and `old` is wanted again.
            let unused = TempDir::with_prefix_in("unused-", old.with_file_name(""))?.keep();
            volumes::move_out(&state, &unused.join(STATE))?;
            volumes::copy_in(&old, &state, "CURRENT")?;
        } else {
            let (here, flags) = (rustix::fs::CWD, rustix::fs::RenameFlags::EXCHANGE);
            rustix::fs::renameat_with(here, &old, here, state, flags)?;
        }
        self.keep_given_up()?;
        self.handle.sync_all().map(|()| true)
    }

    /// For links to the files that the scrub reads, and for the files of an import. Earlier releases remove it too.
    pub(super) fn new_temporary(&self) -> io::Result<TempDir> {
        TempDir::with_prefix_in(TEMPORARY_PREFIX, &self.path)
    }

    /// Those of an earlier process.
    pub(super) fn remove_temporaries(&self) -> io::Result<()> {
        for entry in fs::read_dir(&self.path)? {
            let entry = entry?;
            if entry.file_name().to_string_lossy().starts_with(TEMPORARY_PREFIX)
                && entry.file_type()?.is_dir()
            {
                fs::remove_dir_all(entry.path())?;
            }
        }
        Ok(())
    }

    pub fn count_set_aside(&self) -> io::Result<usize> {
        self.aside_numbers().map(|numbers| numbers.len())
    }

    /// Whether a store has stopped there because of corruption.
    pub fn is_noted_as_damaged(path: &Path) -> bool {
        path.join(DAMAGE_NOTE).exists()
    }

    pub(super) fn new_aside(&self) -> io::Result<PathBuf> {
        let mut earlier = self.aside_numbers()?;
        let aside = self.aside_path(earlier.iter().max().map_or(1, |last| last.saturating_add(1)));
        // The smallest go first: a disk that goes bad at every start must not push out the one with the data.
        earlier.sort_by_cached_key(|&number| Reverse((bytes_in(&self.aside_path(number)), number)));
        for &number in earlier.iter().skip(ASIDE_KEPT - 1) {
            tracing::warn!(folder = %self.aside_path(number).display(), "deleting earlier corrupt data");
            fs::remove_dir_all(self.aside_path(number))?;
        }
        fs::create_dir(&aside)?;
        Ok(aside)
    }

    fn move_parts(&self, parts: &[&str], aside: &Path) -> io::Result<()> {
        for part in parts {
            if self.has(part)? {
                let (from, to) = (self.path.join(part), aside.join(part));
                let stays = from.is_dir() && volumes::is_apart(&from);
                if stays { volumes::move_out(&from, &to) } else { fs::rename(from, to) }?;
                self.handle.sync_all()?;
            }
        }
        Ok(())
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
        Ok(Vec::from_iter(BTreeSet::from_iter(entries.iter().filter_map(number))))
    }

    /// Where the folder at `path` has files. Each may be on a volume of its own.
    pub fn places_in(path: &Path) -> [PathBuf; 3] {
        [path.into(), path.join(LOG), path.join(STATE)]
    }

    pub(super) fn log_path(&self) -> PathBuf {
        self.path.join(LOG)
    }

    pub(super) fn state_path(&self) -> PathBuf {
        self.path.join(STATE)
    }

    /// Whether the folder is fresh; false if it is whole and this node's.
    pub(super) fn is_fresh(&self) -> Result<bool, OpenError> {
        let label = self.read_label()?;
        let has = |part| self.has(part).map(|it| it && !volumes::is_blank(&self.path.join(part)));
        let parts = [(LABEL, label.is_some()), (LOG, has(LOG)?), (STATE, has(STATE)?)];
        let missing = Vec::from_iter(parts.iter().filter(|(_, is_there)| !is_there).map(|(part, _)| *part));
        match (&missing[..], self.read(DAMAGE_NOTE)?) {
            ([] | [STATE], Some(note)) => Err(OpenError::Corrupt(note)),
            ([], None) => Ok(false),
            ([_, _, _], None) => Ok(true),
            ([STATE], None) => Err(OpenError::Corrupt("state: it is missing".into())),
            _ => Err(OpenError::Corrupt(format!("it lacks {}", missing.join(" and ")))),
        }
    }

    /// Keeps out the releases that this one cannot run beside. It comes before any other write, since they would open the log and cut it.
    pub(super) fn raise_format(&self) -> Result<(), OpenError> {
        self.raise_format_to(FIRST)
    }

    /// Keeps out all that lack this version.
    pub fn raise_format_to(&self, version: Version) -> Result<(), OpenError> {
        let format = version.into();
        if let Some(earlier) = self.read_label()?.filter(|label| label.format < format) {
            if earlier.may_cover_plain_secrets() {
                self.write_durably(UNWIPED, "")?;
            }
            if !earlier.promises_a_note() {
                DiskLog::begin_note(self)?;
            }
            self.put_label(Label { format, ..earlier })?;
        }
        Ok(())
    }

    pub(super) fn is_of_first_format(&self) -> bool {
        self.read_label().is_ok_and(|label| label.is_some_and(|it| it.may_cover_plain_secrets()))
    }

    pub(super) fn is_unwiped(&self) -> io::Result<bool> {
        self.has(UNWIPED)
    }

    pub(super) fn note_wiped(&self) -> io::Result<()> {
        fs::remove_file(self.path.join(UNWIPED))
    }

    /// Makes a newly created log and state durable, and declares the folder whole.
    pub(super) fn write_label(&self) -> io::Result<()> {
        // raft-engine syncs its folder when it rotates a file, but not when it creates the first.
        File::open(self.log_path())?.sync_all()?;
        self.handle.sync_all()?;
        self.put_label(self.first_label())?;
        self.path.parent().map_or(Ok(()), |parent| File::open(parent)?.sync_all())
    }

    /// Makes the next start find the folder corrupt. Without that, the node would fail there again and again.
    pub(super) fn note_damage(&self, place: Damage, damage: &str) {
        if let Err(error) = self.write_durably(DAMAGE_NOTE, &[place.prefix(), damage].concat()) {
            tracing::error!(%error, damage, "cannot note that the data folder is corrupt");
        }
    }

    pub(super) fn has_note(&self, damage: &str) -> bool {
        self.read(DAMAGE_NOTE).is_ok_and(|note| note.is_some_and(|it| it.ends_with(damage)))
    }

    pub(super) fn remove_note(&self) -> io::Result<()> {
        fs::remove_file(self.path.join(DAMAGE_NOTE))?;
        self.handle.sync_all()
    }

    /// What [`DataFolder::set_allegiance`] last wrote. It is lost only together with the data.
    pub fn allegiance(&self) -> Result<Option<String>, OpenError> {
        Ok(self.read_label()?.and_then(|label| label.allegiance))
    }

    /// The folder must have a label.
    pub fn set_allegiance(&self, line: &str) -> Result<(), OpenError> {
        self.raise_format()?;
        let label = self.read_label()?.unwrap_or_else(|| self.first_label());
        Ok(self.put_label(Label { allegiance: Some(line.into()), ..label })?)
    }

    fn put_label(&self, label: Label) -> io::Result<()> {
        let mut known = self.label.lock();
        self.replace(LABEL, label.to_text().as_bytes())?;
        *known = Some(label);
        Ok(())
    }

    /// Writes the label anew unless the disk has it right, and says whether it did.
    pub(super) fn renew_label(&self) -> Result<bool, String> {
        let known = self.label.lock();
        let Some(text) = known.as_ref().map(Label::to_text) else { return Ok(false) };
        match page_cache::bytes_on_disk(&self.path.join(LABEL)).map_err(Unread::from) {
            Ok(bytes) if bytes == text.as_bytes() => Ok(false),
            Err(Unread::Hindered(error)) => Err(error),
            _ => self.write_durably(LABEL, &text).map(|()| true).map_err(|error| error.to_string()),
        }
    }

    /// Replaces a file of a running store, which waits a while for room rather than stop.
    pub fn replace(&self, name: &str, bytes: &[u8]) -> io::Result<()> {
        self.replace_with(name, |file| file.write_all(bytes))
    }

    fn replace_with(&self, name: &str, mut fill: impl FnMut(&mut File) -> io::Result<()>) -> io::Result<()> {
        outlasting_a_full_disk(|| self.write_file(name, &mut fill))
    }

    /// Replaces a missing or damaged label, for data that must not be set aside. It has no allegiance then.
    pub fn mend_label(&self) -> Result<(), OpenError> {
        if let Ok(None) | Err(OpenError::Corrupt(_)) = self.read_label() {
            self.is_noted_as_ours()?;
            tracing::warn!("the folder's label is missing or damaged, and is written anew");
            // It may have been of an earlier format.
            self.write_durably(UNWIPED, "")?;
            self.put_label(self.first_label())?;
        }
        Ok(())
    }

    /// Whether it has a log and no sound label, and is known to be this node's all the same.
    pub fn has_lost_our_label(&self) -> Result<bool, OpenError> {
        let still_names_us =
            || self.read(LABEL).is_ok_and(|it| it.is_some_and(|it| Label::names(&it, &self.name)));
        Ok(matches!(self.read_label(), Ok(None) | Err(OpenError::Corrupt(_)))
            && self.has(LOG)?
            && (self.is_noted_as_ours()? || still_names_us()))
    }

    fn is_noted_as_ours(&self) -> Result<bool, OpenError> {
        match self.parse_label(OWNER) {
            Err(OpenError::Corrupt(_) | OpenError::UnknownFormat(_)) => Ok(false),
            noted => noted.map(|it| it.is_some()),
        }
    }

    /// The folder must have this node's label.
    pub(super) fn note_owner(&self) {
        if !matches!(self.is_noted_as_ours(), Ok(true))
            && let Err(error) = self.write_durably(OWNER, &self.first_label().to_text())
        {
            tracing::warn!(%error, "cannot note whose data folder it is");
        }
    }

    pub(super) fn note_volumes(&self) -> io::Result<()> {
        let has_changed = volumes::note(&self.log_path())? | volumes::note(&self.state_path())?;
        if has_changed { self.handle.sync_all() } else { Ok(()) }
    }

    /// Until the map tells the cluster's version.
    fn first_label(&self) -> Label {
        Label::new(FIRST.into(), &self.name, None)
    }

    fn read_label(&self) -> Result<Option<Label>, OpenError> {
        let mut known = self.label.lock();
        if known.is_none() {
            *known = self.parse_label(LABEL)?;
        }
        Ok(known.clone())
    }

    fn parse_label(&self, file: &str) -> Result<Option<Label>, OpenError> {
        match self.read(file)?.as_deref().map(|text| Label::parse(text, self.versions)).transpose()? {
            Some(Label { owner, .. }) if owner != self.name => {
                Err(OpenError::OtherNode { owner, name: self.name.clone() })
            }
            label => Ok(label),
        }
    }

    pub(super) fn read(&self, part: &str) -> Result<Option<String>, OpenError> {
        Ok(self.read_file(part)?.map(|bytes| String::from_utf8_lossy(&bytes).into()))
    }

    /// `None` if it is missing. It is corrupt if the disk fails to read it for some seconds.
    pub fn read_file(&self, name: &str) -> Result<Option<Vec<u8>>, OpenError> {
        if !self.has(name)? {
            return Ok(None);
        }
        let is_damage = |error: &io::Error| blames_the_disk(&error.to_string());
        let may_pass = |error: &io::Error| is_damage(error) && !self.unreadable.lock().contains(name);
        match outlasting(|| fs::read(self.path.join(name)), may_pass) {
            Err(error) if is_damage(&error) => {
                self.unreadable.lock().insert(name.into());
                Err(OpenError::Corrupt(format!("the disk cannot read {name}: {error}")))
            }
            bytes => Ok(Some(bytes?)),
        }
    }

    /// A link that leads nowhere, as to a volume that is not mounted, is an error and no absence.
    fn has(&self, part: &str) -> io::Result<bool> {
        let path = self.path.join(part);
        match fs::symlink_metadata(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(false),
            found => found.and_then(|_| fs::metadata(&path)).map(|_| true),
        }
        .map_err(|error| io::Error::new(error.kind(), format!("{part}: {error}")))
    }

    pub(super) fn write_into_state(&self, name: &str, text: &str) -> io::Result<()> {
        self.write_durably(&format!("{STATE}/{name}"), text)
    }

    fn write_durably(&self, name: &str, text: &str) -> io::Result<()> {
        self.write_file(name, |file| file.write_all(text.as_bytes()))
    }

    fn write_file(&self, name: &str, fill: impl FnOnce(&mut File) -> io::Result<()>) -> io::Result<()> {
        let mut file = AtomicWriteFile::open(self.path.join(name))?;
        fill(file.as_file_mut())?;
        file.commit()
    }
}

pub(super) fn bytes_in(folder: &Path) -> u64 {
    let files = WalkDir::new(folder).into_iter().flatten().filter_map(|entry| entry.metadata().ok());
    files.map(|file| file.len()).sum()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_file_is_replaced_whole_once_a_full_disk_has_room_again() {
        let path = tempfile::tempdir().unwrap();
        let (folder, map) = (DataFolder::lock(path.path(), "store").unwrap(), path.path().join("map"));
        folder.replace("map", b"old").unwrap();
        let mut results = [Err(rustix::io::Errno::NOSPC.into()), Ok(())].into_iter();
        let fill = |file: &mut File| {
            assert_eq!(fs::read(&map)?, b"old");
            file.write_all(b"new")?;
            results.next().unwrap()
        };
        folder.replace_with("map", fill).unwrap();
        assert_eq!(fs::read(&map).unwrap(), b"new");
        assert_eq!(fs::read_dir(path.path()).unwrap().count(), 1, "an attempt has left its file");
    }
}
