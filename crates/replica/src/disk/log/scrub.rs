//! Checks the log, and writes it anew without the files that fail.
//!
//! A record has two checksums. A read of its entries checks one. Only a start checks the other, in every file, and
//! gives the whole folder up for a mismatch. But all that those parts say is in memory, so they can be written again.

use std::fs::{self, File};
use std::path::{Path, PathBuf};

use raft_engine::internals::{FileId, FileNameExt, LogQueue};
use raft_engine::{Command, Engine, Error};
use tidewell_model::ShardId;
use tidewell_model::storage::ReadError;

use super::{DiskLog, PatientFiles, patient};
use crate::disk::blame::{Unread, blames_the_disk};
use crate::disk::{page_cache, panics};
use crate::{Entry, Log, WriteError};

const STEP_BYTES: usize = 1 << 20;
/// At most what a file holds for an entry beside its data.
const ENTRY_BYTES: u64 = 32;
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
        let mut closed = match patient::list(&folder) {
            Ok(files) => files,
            Err(error) => return Ok(vec![(folder, Unread::Hindered(error.to_string()))]),
        };
        closed.retain(|file| file.seq < newest(file.queue).seq);

        let mut unread = Vec::new();
        let mut check = |file: FileId, fence, may_end_in_zeros| {
            let path = file.build_file_path(&folder);
            let result = read_records(&path, fence, may_end_in_zeros);
            // One that has been used again meanwhile has another name.
            if fs::exists(&path).unwrap_or(true) {
                unread.extend(result.err().map(|why| (path.clone(), why)));
            }
            fs::metadata(path).map_or(0, |about| about.len())
        };
        closed.into_iter().for_each(|file| pace(check(file, None, false)));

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

    /// All entries must be readable. Writes wait meanwhile, since this purge does not spare the file of one under way.
    pub(in crate::disk) fn rewrite_without(&self, damaged: &[PathBuf]) -> Result<(), WriteError> {
        let (_no_purge, _no_write) = (self.files.purges.lock(), self.files.record.lock());
        let purger = self.files.engine.purge_manager();
        self.files.guard(|| {
            // A purged file keeps its name, and is replayed after a crash, until a rotation uses it again.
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

/// Reads a file as a start would, up to a record of the group `fence`.
fn read_records(path: &Path, fence: Option<ShardId>, may_end_in_zeros: bool) -> Result<(), Unread> {
    // Or the kernel would answer with what was written, and not with what the disk has kept.
    match File::open(path).and_then(|file| page_cache::forget(&file)).map_err(|error| error.to_string()) {
        Err(error) if blames_the_disk(&error) => return Err(Unread::Damaged(ReadError(error))),
        result => result.map_err(Unread::Hindered)?,
    }
    let read = || {
        for item in Engine::dump_with_file_system(path, PatientFiles::default().into())? {
            if Some(item?.raft_group_id) == fence {
                break;
            }
        }
        Ok::<_, Error>(())
    };
    let result = match panics::catch(read) {
        // It has just been opened, so the process has run out of files or memory.
        Ok(Err(Error::Io(error))) if error.to_string() == "open" => {
            return Err(Unread::Hindered(super::describe(&Error::Io(error))));
        }
        result => result.and_then(|result| result.map_err(|error| super::describe(&error))),
    };
    match result {
        Err(error) if may_end_in_zeros && error.contains(ZEROS) => Ok(()),
        result => result.map_err(|error| Unread::Damaged(ReadError(error))),
    }
}
