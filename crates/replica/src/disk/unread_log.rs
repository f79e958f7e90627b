//! Takes back a log that was set aside only because the disk could not read it.
//!
//! If that befell most copies of a group, they have nobody to fetch from. So the log comes back once it reads again, provided
//! that the store has fetched nothing meanwhile. It has then promised nothing that it could forget.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use super::folder::{DAMAGE_NOTE, Damage, LOG, STATE};
use super::log::FAILED_READ;
use super::{DataFolder, DiskLog, OpenError, page_cache};
use crate::group_log::LogState;
use crate::layout::decode_stored;
use crate::marker::is_bookkeeping;
use crate::{Log, StoredGroup, WriteError};

/// Beside such a log, for as long as it may come back.
const UNREAD: &str = "UNREAD";
const READS_AGAIN: &str = "the one that was set aside can be read again";

/// `cause` is why the data is now in `aside`.
pub(super) fn mark_if_unread(aside: &Path, cause: &OpenError) -> io::Result<()> {
    if Damage::InLog.explains(cause) && cause.to_string().contains(FAILED_READ) {
        fs::File::create(aside.join(UNREAD))?;
        fs::File::open(aside)?.sync_all()?;
    }
    Ok(())
}

/// For a running store. After an error it must start again.
pub(super) fn look(log: &DiskLog, pace: &impl Fn(u64)) -> Result<(), WriteError> {
    let folder = log.folder();
    let marked = folder.asides_with(UNREAD).unwrap_or_default();
    let Some(oldest) = marked.first() else { return Ok(()) };
    if !is_blank(log) {
        unmark(&marked).ok();
    } else if reads_whole(oldest, pace).is_ok() {
        folder.note_damage(Damage::InLog, READS_AGAIN);
        return Err(WriteError(format!("log: {READS_AGAIN}")));
    }
    Ok(())
}

/// For a start. The note goes last, so a start after a crash goes on with the move.
pub(super) fn move_back_if_wanted(folder: &Arc<DataFolder>) -> Result<(), OpenError> {
    if !folder.read(DAMAGE_NOTE).is_ok_and(|note| note.is_some_and(|it| it.ends_with(READS_AGAIN))) {
        return Ok(());
    }
    // It fails for another node's folder.
    folder.raise_format()?;
    let marked = folder.asides_with(UNREAD)?;
    if let Some(aside) = marked.first()
        && (!folder.log_path().exists() || is_blank(&DiskLog::open(folder)?))
    {
        for part in [STATE, LOG].into_iter().filter(|part| aside.join(part).exists()) {
            let here = folder.path().join(part);
            if here.exists() {
                fs::rename(&here, aside.join(format!("{part}-unused")))?;
            }
            fs::rename(aside.join(part), here)?;
            fs::File::open(folder.path())?.sync_all()?;
        }
        tracing::warn!("the log that was set aside can be read again, and has been moved back");
    }
    unmark(&marked)?;
    fs::remove_file(folder.path().join(DAMAGE_NOTE))?;
    Ok(fs::File::open(folder.path())?.sync_all()?)
}

fn unmark(asides: &[PathBuf]) -> io::Result<()> {
    asides.iter().rev().try_for_each(|aside| fs::remove_file(aside.join(UNREAD)))
}

fn reads_whole(aside: &Path, pace: &impl Fn(u64)) -> io::Result<()> {
    fs::read_dir(aside.join(LOG))?
        .try_for_each(|file| page_cache::read_past(&file?.path(), |piece| pace(piece.len() as u64)))
}

fn is_blank(log: &DiskLog) -> bool {
    let has_nothing = |it: &StoredGroup| {
        it.last_index.is_none()
            && decode_stored::<LogState>(it.group, &it.state).is_ok_and(|it| it.base.index == 0)
    };
    log.groups().is_ok_and(|groups| groups.iter().all(|it| is_bookkeeping(it.group) || has_nothing(it)))
}
