//! The log's files, with reads that outlast a passing error, and guards against what raft-engine would lose at a start.
//!
//! It takes any failed read or wrong byte in the newest file for a torn write, and cuts the log off there. These files
//! refuse that cut once a read has failed for good, or if it takes [what was synced](super::synced). It also overlooks a
//! file whose `stat` fails. So nothing is read or created until it has opened all that the folder lists.
//! And it takes a missing file, with all before it, for purged. So none goes unless the note says that it may.

use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::io::{self, Read, Seek, SeekFrom, Write};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use raft_engine::env::{DefaultFileSystem, FileSystem, Handle, Permission, WriteExt};
use raft_engine::internals::{FileId, FileNameExt, LogQueue};

use super::synced::{Ends, Note};
use crate::disk::blame::{PAUSES_BEFORE_A_LOSS_MS, is_hindrance, patiently};
use crate::disk::full::outlasting_a_failing_file;

/// Before each repetition of a read that the disk has failed, after the start. One copy is at stake, and other work waits.
const LATER_PAUSES_MS: &[u64] = &[10, 40];
/// How the error of such a read begins, once it is given up.
pub const FAILED_READ: &str = "the disk cannot read";
/// Of a file without records.
const HEADER_BYTES: usize = 69;
/// The kernel caches a file in units as large as the writes that made it. When a file is used again, each sync dirties
/// and walks a whole unit, which after a bulk load had 2 MiB.
const PIECE_BYTES: usize = 16 << 10;

type PlainFile = <DefaultFileSystem as FileSystem>::Handle;

#[derive(Clone, Default)]
pub struct PatientFiles(Arc<Shared>);

#[derive(Default)]
struct Shared {
    synced_before: Ends,
    unopened: Mutex<BTreeSet<PathBuf>>,
    /// There once the replay is over.
    note: OnceLock<Note>,
    damage: OnceLock<String>,
    /// How far each file in use has been synced.
    lengths: Mutex<BTreeMap<FileId, u64>>,
}

impl Shared {
    /// Whether a replay may let the log end there.
    fn check_cut(&self, file: &Path, offset: u64) -> io::Result<()> {
        let was_synced = id_of(file).is_some_and(|id| self.synced_before.are_beyond(id, offset));
        if was_synced || self.damage.get().is_some() { Err(self.damaged(file)) } else { Ok(()) }
    }

    fn damaged(&self, file: &Path) -> io::Error {
        let describe = || format!("{} has lost or changed bytes that were synced", file.display());
        io::Error::other(self.damage.get_or_init(describe).clone())
    }
}

impl PatientFiles {
    pub fn for_replay_of(folder: &Path) -> io::Result<Self> {
        let unopened = Mutex::new(list(folder)?.iter().map(|file| file.build_file_path(folder)).collect());
        let synced_before = Ends::read(folder)?.unwrap_or_default();
        Ok(Self(Shared { synced_before, unopened, ..Shared::default() }.into()))
    }

    /// Those that waited to be used again. A replay would fail at their damage, and forget those before a gap.
    pub fn remove_purged(&self, folder: &Path) -> io::Result<()> {
        for file in list(folder)?.into_iter().filter(|&file| self.0.synced_before.has_purged(file)) {
            self.0.unopened.lock().remove(&file.build_file_path(folder));
            fs::remove_file(file.build_file_path(folder))?;
        }
        Ok(())
    }

    pub fn note(&self) -> Option<&Note> {
        self.0.note.get()
    }

    pub fn synced_length(&self, file: FileId) -> u64 {
        self.0.lengths.lock().get(&file).copied().unwrap_or(0)
    }

    /// Of all files in use.
    pub fn synced_bytes(&self) -> u64 {
        self.0
            .lengths
            .lock()
            .iter()
            .filter(|(file, _)| !self.0.note.get().is_some_and(|it| it.has_purged(**file)))
            .map(|(_, bytes)| bytes)
            .sum()
    }

    pub fn check_none_is_missing(&self, folder: &Path) -> io::Result<()> {
        let Some(file) = self.0.synced_before.missing_among(&list(folder)?) else { return Ok(()) };
        let describe = || format!("{} is missing", file.build_file_path(folder).display());
        Err(io::Error::other(self.0.damage.get_or_init(describe).clone()))
    }

    /// The files before this one are not needed any more.
    pub fn begin_at(&self, file: FileId) -> io::Result<()> {
        self.0.note.get().map_or(Ok(()), |note| note.begin_at(file))
    }

    fn release(&self, path: &Path) -> io::Result<()> {
        let Some(file) = id_of(path) else { return Ok(()) };
        self.0.lengths.lock().remove(&file);
        self.begin_at(FileId { seq: file.seq + 1, ..file })
    }

    /// What the replay has kept is durable, since locking the folder has synced it.
    pub fn end_replay(&self, folder: &Path, first_files: &[FileId]) -> io::Result<()> {
        let mut found = Ends::default();
        first_files.iter().for_each(|&file| _ = found.begin_at(file));
        for file in list(folder)? {
            let bytes = fs::metadata(file.build_file_path(folder))?.len();
            self.0.lengths.lock().insert(file, bytes);
            found.raise(file, if bytes > HEADER_BYTES as u64 { bytes } else { 0 });
        }
        if let Some(file) = self.0.synced_before.lacking_in(&found) {
            return Err(self.0.damaged(&file.build_file_path(folder)));
        }
        let note = Note::start(folder, found)?;
        self.0.note.get_or_init(|| note);
        Ok(())
    }

    /// Describes the first read that has failed for good, or the synced bytes that a replay has missed.
    pub fn damage(&self) -> Option<&str> {
        self.0.damage.get().map(String::as_str)
    }

    fn check_all_opened(&self) -> io::Result<()> {
        match self.0.unopened.lock().first() {
            Some(file) => {
                Err(io::Error::other(format!("{} cannot be reached, or is no file", file.display())))
            }
            None => Ok(()),
        }
    }

    fn wrap(&self, plain: PlainFile, path: &Path) -> File {
        File {
            plain: plain.into(),
            path: path.into(),
            id: id_of(path),
            unsynced_end: 0.into(),
            shared: self.0.clone(),
        }
    }
}

/// By their names alone.
pub fn list(folder: &Path) -> io::Result<Vec<FileId>> {
    fs::read_dir(folder)?.filter_map(|entry| entry.map(|entry| id_of(&entry.path())).transpose()).collect()
}

/// The purged files that must go for the log to take at most `bytes`. Those go first that would be used again last.
pub fn surplus(first: FileId, bytes: u64, folder: &Path) -> io::Result<Vec<FileId>> {
    let is_purged = |file: &FileId| file.queue == first.queue && file.seq < first.seq;
    let (mut files, mut total) = (list(folder)?, 0);
    files.sort_by_key(|file| (is_purged(file), file.seq));
    files.retain(|file| {
        // A write may have taken it since.
        total += fs::metadata(file.build_file_path(folder)).map_or(0, |it| it.len());
        total > bytes && is_purged(file)
    });
    Ok(files)
}

/// Gives back the disk of a purged file, which raft-engine holds open to use it again. `no_write` keeps it from that.
pub fn free<Guard>(purged: FileId, folder: &Path, no_write: Guard) -> io::Result<()> {
    let path = purged.build_file_path(folder);
    if !fs::exists(&path)? {
        return Ok(());
    }
    let file = fs::File::options().write(true).open(&path)?;
    fs::remove_file(path)?;
    drop(no_write);
    // A loss of power must not bring back the name of an emptied file.
    fs::File::open(folder)?.sync_all()?;
    if file.metadata()?.nlink() == 0 {
        file.set_len(0)?;
    }
    Ok(())
}

fn id_of(path: &Path) -> Option<FileId> {
    FileId::parse_file_name(path.file_name()?.to_str()?)
}

pub struct File {
    plain: Arc<PlainFile>,
    path: PathBuf,
    /// One that waits to be used again has none.
    id: Option<FileId>,
    /// Of the last write, or 0 once its sync has begun.
    unsynced_end: AtomicU64,
    shared: Arc<Shared>,
}

impl Handle for File {
    /// Only a replay calls this. A writer trims its file by itself.
    fn truncate(&self, offset: usize) -> io::Result<()> {
        self.shared.check_cut(&self.path, offset as u64)?;
        self.plain.truncate(offset)
    }

    fn file_size(&self) -> io::Result<usize> {
        self.plain.file_size()
    }

    fn sync(&self) -> io::Result<()> {
        let end = self.unsynced_end.swap(0, Relaxed);
        self.plain.sync()?;
        match (self.shared.note.get(), self.id) {
            // A new file's header is synced before its name is.
            (Some(note), Some(id)) if end > HEADER_BYTES as u64 => {
                self.shared.lengths.lock().insert(id, end);
                note.raise(id, end)
            }
            _ => Ok(()),
        }
    }
}

pub struct Reader {
    plain: <DefaultFileSystem as FileSystem>::Reader,
    file: Arc<File>,
}

impl Read for Reader {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let (file, shared) = (self.file.path.display(), &self.file.shared);
        let mut pauses = if shared.note.get().is_some() { LATER_PAUSES_MS } else { PAUSES_BEFORE_A_LOSS_MS };
        loop {
            // Its text names only the call.
            let read = || self.plain.read(buffer).map_err(|error| error.kind());
            let error = match patiently(read, |&kind| is_hindrance(kind)) {
                Ok(bytes) => {
                    if self.plain.stream_position()? == bytes as u64 {
                        clear_alignment(&mut buffer[..bytes]);
                    }
                    return Ok(bytes);
                }
                Err(error) => error,
            };
            let Some(&pause) = pauses.split_off_first() else {
                let cause = format!("{FAILED_READ} {file}");
                shared.damage.get_or_init(|| cause.clone());
                return Err(io::Error::new(error, cause));
            };
            tracing::warn!(%file, %error, "the disk has failed a read, which is repeated");
            std::thread::sleep(Duration::from_millis(pause));
        }
    }
}

/// A header of version 2 ends in an alignment, which is always 0. It has no checksum, and raft-engine allocates that much.
fn clear_alignment(start_of_file: &mut [u8]) {
    if let Some(([.., 2], alignment)) =
        start_of_file.get_mut(..HEADER_BYTES).and_then(|it| it.split_last_chunk_mut())
    {
        *alignment = [0; 8];
    }
}

impl Seek for Reader {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.plain.seek(to)
    }
}

pub struct Writer {
    plain: <DefaultFileSystem as FileSystem>::Writer,
    file: Arc<File>,
}

impl Write for Writer {
    fn write(&mut self, record: &[u8]) -> io::Result<usize> {
        for piece in record.chunks(PIECE_BYTES) {
            outlasting_a_failing_file(|| self.plain.write_all(piece))?;
        }
        self.file.unsynced_end.store(self.plain.stream_position()?, Relaxed);
        // A purge would sync several records at once, but a replay looks for torn entries only in the last.
        if self.file.id.is_some_and(|id| id.queue == LogQueue::Rewrite) {
            self.file.sync()?;
        }
        Ok(record.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.plain.flush()
    }
}

impl Seek for Writer {
    fn seek(&mut self, to: SeekFrom) -> io::Result<u64> {
        self.plain.seek(to)
    }
}

impl WriteExt for Writer {
    fn truncate(&mut self, offset: usize) -> io::Result<()> {
        self.plain.truncate(offset)
    }

    fn allocate(&mut self, offset: usize, bytes: usize) -> io::Result<()> {
        self.plain.allocate(offset, bytes)
    }
}

impl FileSystem for PatientFiles {
    type Handle = File;
    type Reader = Reader;
    type Writer = Writer;

    fn create<P: AsRef<Path>>(&self, path: P) -> io::Result<File> {
        if self.0.note.get().is_none() {
            self.check_all_opened()?;
            self.0.check_cut(path.as_ref(), 0)?;
        }
        Ok(self.wrap(DefaultFileSystem.create(&path)?, path.as_ref()))
    }

    fn open<P: AsRef<Path>>(&self, path: P, permission: Permission) -> io::Result<File> {
        self.0.unopened.lock().remove(path.as_ref());
        Ok(self.wrap(DefaultFileSystem.open(&path, permission)?, path.as_ref()))
    }

    fn delete<P: AsRef<Path>>(&self, path: P) -> io::Result<()> {
        self.release(path.as_ref())?;
        // The scrub has the log written anew for a file that is missing.
        if fs::exists(&path)? { DefaultFileSystem.delete(path) } else { Ok(()) }
    }

    fn rename<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        self.release(from.as_ref())?;
        DefaultFileSystem.rename(from, to)
    }

    fn reuse<P: AsRef<Path>>(&self, from: P, to: P) -> io::Result<()> {
        if fs::exists(&from)? {
            return self.rename(from, to);
        }
        self.release(from.as_ref())?;
        fs::File::create(to).map(drop)
    }

    fn new_reader(&self, file: Arc<File>) -> io::Result<Reader> {
        self.check_all_opened()?;
        Ok(Reader { plain: DefaultFileSystem.new_reader(file.plain.clone())?, file })
    }

    fn new_writer(&self, file: Arc<File>) -> io::Result<Writer> {
        Ok(Writer { plain: DefaultFileSystem.new_writer(file.plain.clone())?, file })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_loss_of_power_may_take_a_new_file_whose_header_was_synced() {
        let folder = tempfile::tempdir().unwrap();
        let path = FileId { queue: LogQueue::Append, seq: 2 }.build_file_path(folder.path());
        let files = PatientFiles::for_replay_of(folder.path()).unwrap();
        files.end_replay(folder.path(), &[]).unwrap();
        let file = Arc::new(files.create(&path).unwrap());
        files.new_writer(file.clone()).unwrap().write_all(&[7; HEADER_BYTES]).unwrap();
        file.sync().unwrap();

        fs::remove_file(path).unwrap();
        assert!(PatientFiles::for_replay_of(folder.path()).unwrap().end_replay(folder.path(), &[]).is_ok());
    }

    #[test]
    fn each_record_of_a_purge_is_synced_and_guarded_before_the_next_is_written() {
        let folder = tempfile::tempdir().unwrap();
        let path = FileId { queue: LogQueue::Rewrite, seq: 1 }.build_file_path(folder.path());
        let files = PatientFiles::for_replay_of(folder.path()).unwrap();
        files.end_replay(folder.path(), &[]).unwrap();
        files.new_writer(files.create(&path).unwrap().into()).unwrap().write_all(&[7; 100]).unwrap();

        let files = PatientFiles::for_replay_of(folder.path()).unwrap();
        let file = files.open(&path, Permission::ReadWrite).unwrap();
        assert!(file.truncate(100).is_ok() && file.truncate(99).is_err());
    }
}
