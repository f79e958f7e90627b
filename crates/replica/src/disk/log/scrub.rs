//! Checks the log, and writes it anew without the files that fail.
//!
//! A record has two checksums. A read of its entries checks one. Only a start checks the other, in every file, and
//! gives the whole folder up for a mismatch. But all that those parts say is in memory, so they can be written again.

use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};
use std::{fs, io};

use raft_engine::internals::{
    FileId, FileNameExt, FilePipeLogBuilder, LogQueue, MemTableRecoverContextFactory,
};
use raft_engine::{Command, Config, Engine, Error, RecoveryMode};
use tidewell_model::ShardId;
use tidewell_model::storage::ReadError;

use super::synced::QUEUES;
use super::{DiskLog, PatientFiles, patient};
use crate::disk::blame::Unread;
use crate::disk::entries::ENTRY_BYTES;
use crate::disk::{DataFolder, page_cache, panics};
use crate::{Entry, Log, WriteError};

const STEP_BYTES: usize = 1 << 20;
/// For the groups' states, and what raft-engine allocates ahead.
const SLACK_BYTES: u64 = 8 << 20;
/// What raft-engine makes of the zeros that it allocates ahead of the last record.
const ZEROS: &str = "offset is smaller than log batch header length";

impl DiskLog {
    /// Of entries, in a log that is cheap to write anew.
    pub(in crate::disk) const SHORT_BYTES: u64 = 16 << 20;

    /// Each with what is wrong. `pace` is told of the bytes as they are read.
    pub(in crate::disk) fn unreadable_files(
        &self,
        pace: &impl Fn(u64),
    ) -> Result<Vec<(PathBuf, Unread)>, WriteError> {
        let (engine, folder) = (&self.files.engine, self.files.folder.log_path());
        let newest = |queue| FileId { queue, seq: engine.file_span(queue).1 };
        if let Err(error) = patient::list(&folder) {
            return Ok(vec![(folder, Unread::Hindered(error.to_string()))]);
        }
        let closed_in =
            |queue| (engine.file_span(queue).0..newest(queue).seq).map(move |seq| FileId { queue, seq });

        let mut unread = Vec::new();
        let mut check = |file: FileId, fence, may_end_in_zeros| {
            let (path, synced) = (file.build_file_path(&folder), self.files.system.synced_length(file));
            let result = read_bytes(&path, synced).and_then(|()| match fence {
                Some(fence) => read_up_to(&path, fence),
                None => replay_alone(&self.files.folder, file, may_end_in_zeros),
            });
            // No start reads one that has been purged meanwhile.
            if engine.file_span(file.queue).0 <= file.seq {
                unread.extend(result.err().map(|why| (path.clone(), why)));
            }
            fs::metadata(path).map_or(0, |about| about.len())
        };
        QUEUES.into_iter().flat_map(closed_in).for_each(|file| pace(check(file, None, false)));

        let no_purge = self.files.purges.lock();
        let bytes = check(newest(LogQueue::Rewrite), None, true);
        drop(no_purge);
        pace(bytes);

        // Behind its last record, the newest file has whatever it held before. So a record that does nothing marks its end.
        let (fence, mut record) = (rand::random(), self.files.record.lock());
        record.add_command(fence, Command::Compact { index: 0 });
        self.files.guard(|| engine.write(&mut record, true).map(drop))?;
        let file = newest(LogQueue::Append);
        drop(record);
        pace(check(file, Some(fence), false));
        Ok(unread)
    }

    /// Writes the note of syncs anew if it is missing or damaged, and says whether it did.
    pub(in crate::disk) fn renew_note(&self) -> io::Result<bool> {
        self.files.system.note().map_or(Ok(false), |note| note.renew(&self.files.folder.log_path()))
    }

    /// Of a log that does not open: the name of a file that no replay gets through, or else of the oldest.
    pub(in crate::disk) fn file_to_do_without(folder: &DataFolder) -> io::Result<Option<String>> {
        let mut files = patient::list(&folder.log_path())?;
        files.sort_by_key(|file| (file.queue == LogQueue::Rewrite, file.seq));
        let is_damaged = |&&file: &&FileId| {
            // A replay cuts the newest at its damage.
            let is_newest = files.iter().all(|it| it.queue != file.queue || it.seq <= file.seq);
            let replay = |()| if is_newest { Ok(()) } else { replay_alone(folder, file, false) };
            let read = read_bytes(&file.build_file_path(folder.log_path()), 0).and_then(replay);
            matches!(read, Err(Unread::Damaged(_)))
        };
        Ok(files.iter().find(is_damaged).or(files.first()).map(FileId::build_file_name))
    }

    /// The first and the last index.
    pub(in crate::disk) fn span(&self, group: ShardId) -> Option<(u64, u64)> {
        self.files.engine.first_index(group).zip(self.files.engine.last_index(group))
    }

    pub(in crate::disk) fn reread_entries(
        &self,
        group: ShardId,
        pace: &impl Fn(u64),
    ) -> Result<(), ReadError> {
        let span = || self.span(group);
        let Some((mut next, last)) = span() else { return Ok(()) };
        let mut has_failed = false;
        while let Some((first, now_last)) = span()
            && next.max(first) <= last.min(now_last)
        {
            match self.entries(group, next.max(first), last.min(now_last) + 1, STEP_BYTES) {
                Ok(entries) => {
                    (next, has_failed) = (next.max(first) + entries.len() as u64, false);
                    pace(Self::stored_bytes(&entries));
                }
                // They may have been cut or moved during the read.
                Err(error) if has_failed && span().is_some_and(|(now_first, _)| now_first == first) => {
                    return Err(error);
                }
                Err(_) => has_failed = true,
            }
        }
        Ok(())
    }

    pub(in crate::disk) fn stored_bytes(entries: &[Entry]) -> u64 {
        entries.iter().map(|entry| ENTRY_BYTES + entry.data.len() as u64).sum()
    }

    /// The most that [`DiskLog::rewrite_without`] adds to the disk. It copies each entry twice.
    pub(in crate::disk) fn room_to_rewrite(stored_bytes: u64) -> u64 {
        2 * stored_bytes + SLACK_BYTES
    }

    /// Says whether it could read all entries. Writes wait meanwhile, since this purge does not spare the file of one under way.
    pub(in crate::disk) fn rewrite_without(&self, damaged: &[PathBuf]) -> Result<bool, WriteError> {
        let (_no_purge, _no_write) = (self.files.purges.lock(), self.files.record.lock());
        let purger = self.files.engine.purge_manager();
        self.files.guard(|| {
            // A purged file keeps its name and its bytes until a rotation uses it again.
            for _ in 0..fs::read_dir(self.files.folder.log_path())?.count() {
                purger.must_rewrite_append_queue(None, None);
                if damaged
                    .iter()
                    .all(|file| file.extension().is_some_and(|it| it == "rewrite") || !file.exists())
                {
                    break;
                }
            }
            purger.must_rewrite_rewrite_queue();
            Ok(())
        })
    }
}

/// Reads all of it from the disk, since a start reads ahead of what it needs.
fn read_bytes(path: &Path, synced: u64) -> Result<(), Unread> {
    let mut bytes = 0;
    page_cache::read_past(path, |piece| bytes += piece.len() as u64)?;
    if bytes < synced {
        return Err(Unread::Damaged(ReadError(format!(
            "it has {bytes} of the {synced} bytes that were synced"
        ))));
    }
    Ok(())
}

/// Runs a start's own replay on one file, which nothing may be writing. It cuts nothing off.
fn replay_alone(folder: &DataFolder, file: FileId, may_end_in_zeros: bool) -> Result<(), Unread> {
    let link = |links: tempfile::TempDir| {
        symlink(file.build_file_path(folder.log_path()), file.build_file_path(links.path())).map(|()| links)
    };
    let links = folder.new_temporary().and_then(link).map_err(|error| Unread::Hindered(error.to_string()))?;
    let config = Config {
        dir: links.path().to_string_lossy().into(),
        recovery_mode: RecoveryMode::AbsoluteConsistency,
        ..Config::default()
    };
    let tables = MemTableRecoverContextFactory::new(&config);
    let mut files = FilePipeLogBuilder::new(config, PatientFiles::default().into(), Vec::new());
    files.scan().map_err(|error| Unread::Hindered(super::describe(&error)))?;
    match judge(panics::catch_from_any_thread(|| files.recover(&tables).map(drop))) {
        Err(Unread::Damaged(error)) if may_end_in_zeros && error.0.contains(ZEROS) => Ok(()),
        result => result,
    }
}

/// Reads the records of the file that is being written, up to one of the group `fence`.
fn read_up_to(path: &Path, fence: ShardId) -> Result<(), Unread> {
    judge(panics::catch(|| {
        for item in Engine::dump_with_file_system(path, PatientFiles::default().into())? {
            if item?.raft_group_id == fence {
                break;
            }
        }
        Ok(())
    }))
}

fn judge(result: Result<raft_engine::Result<()>, String>) -> Result<(), Unread> {
    match result {
        Ok(Ok(())) => Ok(()),
        // It has just been opened, so the process has run out of files or memory.
        Ok(Err(Error::Io(error))) if error.to_string() == "open" => {
            Err(Unread::Hindered(super::describe(&Error::Io(error))))
        }
        Ok(Err(error)) => Err(Unread::Damaged(ReadError(super::describe(&error)))),
        Err(panic) => Err(Unread::Damaged(ReadError(panic))),
    }
}
