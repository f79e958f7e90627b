//! The log, in raft-engine.
//!
//! Batches are joined into checksummed records, and each record is synced before the next is written. So a
//! crash leaves a prefix of whole batches. After a failed write or sync, nothing more is written.

mod patient;
mod scrub;
mod synced;

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, OnceLock};
use std::{fs, io};

use parking_lot::Mutex;
use raft::eraftpb;
use raft_engine::internals::{FileId, LogQueue};
use raft_engine::{Command, Config, Error, ReadableSize, RecoveryMode};
use tidewell_model::ShardId;
use tidewell_model::storage::ReadError;

pub(super) use self::patient::FAILED_READ;
use self::patient::PatientFiles;
use self::synced::{Ends, Note, QUEUES};
use super::entries::Entries;
use super::folder::{Damage, LOG};
use super::full::free_bytes;
use super::outline::Outline;
use super::purge::{Purges, live_bytes};
use super::reclaim::Reclaimer;
use super::worker::Worker;
use super::{DataFolder, OpenError, panics};
use crate::{Entry, Log, LogBatch, LogWrite, StoredGroup, WriteError};

const FILE_BYTES: u64 = 32 << 20;
/// Once the files take more than this, those that hold only cut entries are used again.
const PURGE_BYTES: u64 = 512 << 20;
/// No file waits to be used again beyond this. raft-engine only counts files, and a large batch makes a longer one.
const KEPT_BYTES: u64 = 768 << 20;
/// A log that takes no more is not copied to make room.
const SHRUNK_BYTES: u64 = 4 << 20;
const STATE_KEY: &[u8] = b"s";
const OUTLINE_KEY: &[u8] = b"l";

/// raft-engine caches the last record read in each thread by its position alone, so one thread must not
/// read from two logs.
pub struct DiskLog {
    purger: Worker<()>,
    _reclaimer: Reclaimer,
    files: Arc<Files>,
}

struct Files {
    engine: raft_engine::Engine<PatientFiles>,
    system: PatientFiles,
    failure: OnceLock<WriteError>,
    /// Held while purging copies entries forward, so that their group is not cleared and refilled meanwhile.
    purges: Mutex<Purges>,
    /// Empty between writes, but it keeps its memory. Whatever may begin a file holds it until its failure is noted.
    record: Mutex<raft_engine::LogBatch>,
    folder: Arc<DataFolder>,
    is_only_copy: AtomicBool,
    must_shrink: AtomicBool,
    is_purge_due: AtomicBool,
}

impl DiskLog {
    pub(super) fn open(folder: &Arc<DataFolder>) -> Result<DiskLog, OpenError> {
        fs::create_dir_all(folder.log_path())?;
        let system = PatientFiles::for_replay_of(&folder.log_path())?;
        Self::replay(folder, &system).map_err(|error| explained(error, &system))
    }

    /// Notes the files that the replay has found, and drops what is of no use. It comes before the first write.
    pub(super) fn tidy(&self) -> Result<(), OpenError> {
        let Files { engine, system, folder, .. } = &*self.files;
        let ended = system.end_replay(&folder.log_path(), &first_files(engine));
        ended.map_err(|error| explained(error.into(), system))?;
        self.files.drop_revived_entries().map_err(open_error)?;
        self.purger.give(());
        Ok(())
    }

    pub(super) fn forget_note(folder: &DataFolder) -> io::Result<()> {
        Note::remove_from(&folder.log_path())
    }

    /// Gives the log of an early release a note that claims nothing.
    pub(super) fn begin_note(folder: &DataFolder) -> io::Result<()> {
        let path = folder.log_path();
        if path.exists() && Ends::read(&path)?.is_none() {
            Note::start(&path, Ends::default())?;
        }
        Ok(())
    }

    /// Without its note, a log that has lost its end would pass for whole.
    pub(super) fn check_note(folder: &DataFolder) -> Result<(), OpenError> {
        let lack = "log: its note SYNCED is missing or damaged, so it may have lost its end";
        Ends::read(&folder.log_path())?.map(drop).ok_or_else(|| OpenError::Corrupt(lack.into()))
    }

    /// Whether the note is still the one that [`DiskLog::begin_note`] gave it.
    pub(super) fn has_blank_note(folder: &DataFolder) -> io::Result<bool> {
        Ok(Ends::read(&folder.log_path())? == Some(Ends::default()))
    }

    /// While no other store has what this one logs, each write also waits until the note of it is synced.
    pub fn set_only_copy(&self, is_only_copy: bool) {
        self.files.is_only_copy.store(is_only_copy, Relaxed);
    }

    /// For a process that ends without dropping the log in the folder `data`. Its last writes then cannot pass for torn ones.
    pub fn prepare_exit(data: &Path) {
        Note::sync_in(&data.join(LOG));
    }

    fn replay(folder: &Arc<DataFolder>, system: &PatientFiles) -> Result<DiskLog, OpenError> {
        let path = folder.log_path();
        system.check_none_is_missing(&path)?;
        system.remove_purged(&path)?;
        let config = Config {
            dir: path.to_str().ok_or_else(|| io::Error::other("its path is not UTF-8"))?.to_owned(),
            recovery_mode: RecoveryMode::TolerateTailCorruption,
            recovery_threads: 1,
            format_version: raft_engine::Version::V2,
            // Entries live for seconds, and the disk has more bandwidth to spare than the CPU.
            batch_compression_threshold: ReadableSize(0),
            target_file_size: ReadableSize(FILE_BYTES),
            purge_threshold: ReadableSize(PURGE_BYTES),
            ..Config::default()
        };
        let engine = panics::catch_from_any_thread(|| {
            raft_engine::Engine::open_with_file_system(config, Arc::new(system.clone()))
        });
        let engine = engine.map_err(open_panic)?.map_err(open_error)?;
        check_replacements(&engine)?;
        let files = Files {
            engine,
            system: system.clone(),
            failure: OnceLock::new(),
            purges: Mutex::default(),
            record: Mutex::default(),
            folder: folder.clone(),
            is_only_copy: false.into(),
            must_shrink: false.into(),
            is_purge_due: true.into(),
        };
        let files = Arc::new(files);
        let purged = files.clone();
        let purger = Worker::start("log-purge", move |()| purged.purge())?;
        Ok(DiskLog {
            purger,
            _reclaimer: Reclaimer::start(path, std::time::Duration::ZERO, || u64::MAX)?,
            files,
        })
    }

    /// Writes the batches and syncs them. Call it from one thread. After an error every later call fails too.
    pub fn write(&self, batches: &[LogBatch]) -> Result<(), WriteError> {
        let writes = || batches.iter().flat_map(|batch| &batch.writes);
        let clears = writes().any(|(_, write)| matches!(write, LogWrite::Clear));
        let cuts = writes().any(|(_, write)| matches!(write, LogWrite::CutBefore(_)));

        let _no_purge = clears.then(|| self.files.purges.lock());
        let (was_large, newest) = (self.is_large(), self.files.newest());
        let record = &mut self.files.record.lock();
        self.files.guard(|| self.files.append(record, batches))?;
        // A purge does nothing to a small log, so the files that earlier cuts have freed are still there.
        let has_become_large = !was_large && self.is_large();
        let is_purge_due = clears || cuts || has_become_large;
        self.files.is_purge_due.fetch_or(is_purge_due, Relaxed);
        if (is_purge_due || self.files.newest() != newest) && !self.purger.has_backlog() {
            self.purger.give(());
        }
        Ok(())
    }

    /// For a disk that is short of room. Another thread frees all files that hold next to nothing in use, however few they are.
    pub fn shrink(&self) {
        self.files.must_shrink.store(true, Relaxed);
        self.purger.give(());
    }

    pub fn folder(&self) -> Arc<DataFolder> {
        self.files.folder.clone()
    }

    pub fn size_bytes(&self) -> u64 {
        self.files.engine.get_used_size() as u64
    }

    /// One more file holds the entries that purges have moved.
    fn is_large(&self) -> bool {
        self.size_bytes() > PURGE_BYTES + FILE_BYTES
    }
}

impl Log for DiskLog {
    fn groups(&self) -> Result<Vec<StoredGroup>, ReadError> {
        let engine = &self.files.engine;
        let mut groups = engine.raft_groups();
        groups.sort_unstable();
        let stored = groups.into_iter().filter_map(|group| {
            let state = engine.get(group, STATE_KEY)?.into();
            let last_index = engine.last_index(group).filter(|&last| last == outline(engine, group).last);
            Some(StoredGroup { group, state, last_index })
        });
        Ok(stored.collect())
    }

    fn entries(
        &self,
        group: ShardId,
        start: u64,
        end: u64,
        max_bytes: usize,
    ) -> Result<Vec<Entry>, ReadError> {
        if start >= end {
            return Ok(Vec::new());
        }
        // raft-engine adds up the sizes in 32 bits.
        let max_bytes = Some(max_bytes.min(1 << 30));
        let fetch = || {
            let (engine, mut entries) = (&self.files.engine, Vec::new());
            match panics::catch(|| {
                engine.fetch_entries_to::<Entries>(group, start, end, max_bytes, &mut entries)
            }) {
                Ok(Ok(0)) => Err(Error::EntryNotFound),
                Ok(result) => result.map(|_| entries),
                Err(panic) => Err(Error::Corruption(panic)),
            }
        };
        let entries = outlasting_a_purge(fetch)
            .map_err(|error| ReadError(format!("entries {start}..{end} of group {group}: {error}")))?;
        Ok(entries
            .into_iter()
            .map(|entry| Entry { index: entry.index, term: entry.term, data: entry.data })
            .collect())
    }
}

impl Files {
    fn append(
        &self,
        record: &mut raft_engine::LogBatch,
        mut batches: &[LogBatch],
    ) -> raft_engine::Result<()> {
        while !batches.is_empty() {
            let mut outlines = BTreeMap::new();
            let room = self.room_in_file();
            while (record.approximate_size() as u64) < room
                && let Some(batch) = batches.split_off_first()
            {
                for &(group, ref write) in &batch.writes {
                    outlines.entry(group).or_insert_with(|| outline(&self.engine, group)).note(write);
                    encode(record, group, write)?;
                }
            }
            for (group, outline) in outlines.into_iter().filter(|(_, outline)| outline.last > 0) {
                record.put(group, OUTLINE_KEY.to_vec(), outline.encode())?;
            }
            self.engine.write(record, true)?;
        }
        if self.is_only_copy.load(Relaxed) {
            self.system.note().map_or(Ok(()), Note::sync)?;
        }
        Ok(())
    }

    fn newest(&self) -> FileId {
        FileId { queue: LogQueue::Append, seq: self.engine.file_span(LogQueue::Append).1 }
    }

    /// A record is never split, and one that follows a full file begins the next.
    fn room_in_file(&self) -> u64 {
        let used = self.system.synced_length(self.newest());
        if used < FILE_BYTES { FILE_BYTES - used } else { FILE_BYTES }
    }

    fn purge(self: &Arc<Self>) {
        let mut purges = self.purges.lock();
        let must_shrink = self.must_shrink.swap(false, Relaxed);
        // A forced purge does not spare the file of a write under way.
        let mut no_write = must_shrink.then(|| self.record.lock());
        let purge = || {
            if self.is_purge_due.swap(false, Relaxed) || must_shrink {
                purges.run_if_due(&self.engine)?;
            }
            if let Some(record) = &mut no_write {
                self.shrink(record)?;
            }
            // Or the write that uses a purged file again would wait for the note.
            let first = first_files(&self.engine);
            Ok(first.into_iter().try_for_each(|file| self.system.begin_at(file))?)
        };
        // The next write reports a failure.
        let is_purged = self.guard(purge).unwrap_or(false);
        drop(no_write);
        let free = || {
            let path = self.folder.log_path();
            for file in patient::surplus(
                first_files(&self.engine)[0],
                if must_shrink { 0 } else { KEPT_BYTES },
                &path,
            )? {
                patient::free(file, &path, self.record.lock())?;
            }
            Ok(())
        };
        if is_purged {
            self.guard(free).ok();
        }
    }

    /// Purges the files that hold only cut entries, and the others too if the rest is little to copy.
    fn shrink(&self, record: &mut raft_engine::LogBatch) -> raft_engine::Result<()> {
        let (purger, bytes) = (self.engine.purge_manager(), self.system.synced_bytes());
        let fits = |live| DiskLog::room_to_rewrite(live) <= free_bytes(&self.folder.log_path());
        let (first, last) = self.engine.file_span(LogQueue::Append);
        if bytes > SHRUNK_BYTES
            && live_bytes(&self.engine, DiskLog::SHORT_BYTES.min(bytes / 4)).is_some_and(fits)
        {
            purger.must_rewrite_append_queue(None, None);
            purger.must_rewrite_rewrite_queue();
        } else if first < last {
            // An idle group's would keep its file, and all later ones.
            for (group, key) in itertools::iproduct!(self.engine.raft_groups(), [STATE_KEY, OUTLINE_KEY]) {
                self.engine.get(group, key).map_or(Ok(()), |value| record.put(group, key.to_vec(), value))?;
            }
            self.engine.write(record, true)?;
            // No file has this number, so no entry is copied.
            purger.must_rewrite_append_queue(Some(0), None);
        }
        Ok(())
    }

    /// Changes the files, unless an earlier change has failed, and says whether it got to the end. Only a purge reads, and one
    /// whose read fails has at most copied some entries.
    fn guard(self: &Arc<Self>, change: impl FnOnce() -> raft_engine::Result<()>) -> Result<bool, WriteError> {
        if let Some(failure) = self.failure.get() {
            return Err(failure.clone());
        }
        let cause = match panics::catch(change) {
            Ok(Ok(())) => return Ok(true),
            Ok(Err(error)) if error.to_string().contains(FAILED_READ) => return Ok(false),
            Err(panic) if panic.contains(FAILED_READ) => return Ok(false),
            Ok(Err(error)) => {
                if let Error::Corruption(damage) = &error {
                    self.folder.note_damage(Damage::InLog, damage);
                }
                describe(&error)
            }
            Err(panic) => {
                // Closing the files would sync them, and panic again.
                std::mem::forget(self.clone());
                panic
            }
        };
        Err(self.failure.get_or_init(|| WriteError(format!("log: {cause}"))).clone())
    }

    /// Entries that end elsewhere than their group's outline says have come back after their cut.
    fn drop_revived_entries(&self) -> raft_engine::Result<()> {
        let mut record = raft_engine::LogBatch::default();
        for group in self.engine.raft_groups() {
            let Some(last) = self.engine.last_index(group) else { continue };
            if outline(&self.engine, group).last != last {
                record.add_command(group, Command::Compact { index: last + 1 });
            }
        }
        self.engine.write(&mut record, true).map(drop)
    }
}

fn first_files(engine: &raft_engine::Engine<PatientFiles>) -> [FileId; 2] {
    QUEUES.map(|queue| FileId { queue, seq: engine.file_span(queue).0 })
}

fn outline(engine: &raft_engine::Engine<PatientFiles>, group: ShardId) -> Outline {
    Outline::decode(&engine.get(group, OUTLINE_KEY).unwrap_or_default())
}

/// Each entry that has replaced another must be there.
fn check_replacements(engine: &raft_engine::Engine<PatientFiles>) -> Result<(), OpenError> {
    for group in engine.raft_groups() {
        let Some(first) = engine.first_index(group) else { continue };
        for at in outline(engine, group).replacements.into_iter().filter(|at| at.index >= first) {
            let entry = engine.get_entry::<Entries>(group, at.index);
            if !entry.is_ok_and(|entry| entry.is_some_and(|entry| entry.term == at.term)) {
                return Err(OpenError::Corrupt(format!(
                    "log: entry {} of group {group} is damaged",
                    at.index
                )));
            }
        }
    }
    Ok(())
}

fn encode(record: &mut raft_engine::LogBatch, group: ShardId, write: &LogWrite) -> raft_engine::Result<()> {
    match write {
        LogWrite::Append(entries) => {
            let stored = entries.iter().map(|entry| eraftpb::Entry {
                index: entry.index,
                term: entry.term,
                data: entry.data.clone(),
                ..eraftpb::Entry::default()
            });
            record.add_entries::<Entries>(group, &stored.collect::<Vec<_>>())?;
        }
        LogWrite::State(state) => record.put(group, STATE_KEY.to_vec(), state.to_vec())?,
        LogWrite::CutBefore(index) => record.add_command(group, Command::Compact { index: *index }),
        LogWrite::Clear => record.add_command(group, Command::Clean),
    }
    Ok(())
}

/// raft-engine fails a read if a purge moves its entries meanwhile, and the next finds their new place. A purge can move
/// them twice. What the disk has failed has been repeated already.
fn outlasting_a_purge<T>(mut read: impl FnMut() -> Result<T, Error>) -> Result<T, Error> {
    for _ in 0..2 {
        match read() {
            Err(error) if !error.to_string().contains(FAILED_READ) => {}
            result => return result,
        }
    }
    read()
}

/// raft-engine's text for an I/O error names the call, but not what went wrong.
fn describe(error: &Error) -> String {
    match error {
        Error::Io(error) => format!("{error}: {}", error.kind()),
        _ => error.to_string(),
    }
}

fn explained(error: OpenError, system: &PatientFiles) -> OpenError {
    system.damage().map_or(error, |cause| OpenError::Corrupt(format!("log: {cause}")))
}

fn open_panic(message: String) -> OpenError {
    let cause = format!("log: {message}");
    if message.contains("has a hole") { OpenError::Corrupt(cause) } else { io::Error::other(cause).into() }
}

fn open_error(error: Error) -> OpenError {
    match &error {
        // It tries to cut a damaged last record off any file, but only the newest is open for writing.
        Error::Io(cause)
            if cause.kind() == io::ErrorKind::InvalidInput && cause.to_string() == "ftruncate" =>
        {
            OpenError::Corrupt("log: the last record of an older file is damaged".into())
        }
        Error::Io(cause) => io::Error::new(cause.kind(), format!("log: {}", describe(&error))).into(),
        Error::Corruption(_) | Error::Codec(_) | Error::Protobuf(_) => {
            OpenError::Corrupt(format!("log: {error}"))
        }
        _ => OpenError::Io(io::Error::other(error)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_read_outlasts_two_moves_of_its_entries_but_no_lasting_error() {
        let after = |failures: usize, text: &str| {
            let mut errors = (0..failures).map(|_| Err(Error::Corruption(text.into())));
            outlasting_a_purge(|| errors.next().unwrap_or(Ok(()))).is_ok()
        };
        assert!(after(2, "file seqno out of range"));
        assert!(!after(3, "checksum") && !after(1, FAILED_READ));
    }
}
