//! Takes back a log that was set aside only because the disk could not read it.
//!
//! If that befell most copies of a group, they have nobody to fetch from. So the log comes back once it reads again. If the store
//! has fetched anything meanwhile, it may have made promises, and takes back [only the other copies](unread_copies).

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::{fs, io};

use tidewell_model::ShardId;

use super::folder::{Damage, LOG, STATE};
use super::log::FAILED_READ;
use super::rocks::Rocks;
use super::{DataFolder, DiskLog, OpenError, page_cache, unread_copies, volumes};
use crate::group_log::LogState;
use crate::layout::decode_stored;
use crate::marker::is_bookkeeping;
use crate::{Log, StoredGroup, WriteError};

/// Beside such a log, for as long as it may come back.
const UNREAD: &str = "UNREAD";
/// Beside it too, once the store has fetched something, or is about to begin a shard again.
const OVERTAKEN: &str = "OVERTAKEN";
/// In place of `UNREAD` once single copies have been taken back, until all have their rows.
const ROWS_LEFT: &str = "ROWS-LEFT";
const READS_AGAIN: &str = "the one that was set aside can be read again";

/// `cause` is why the data is now in `aside`.
pub(super) fn mark_if_unread(aside: &Path, cause: &OpenError) -> io::Result<()> {
    if Damage::InLog.explains(cause) && cause.to_string().contains(FAILED_READ) {
        mark(aside, UNREAD)?;
    }
    Ok(())
}

/// Before another log is set aside. The store could no longer tell in which groups it has taken part meanwhile.
pub(super) fn unmark_if_overtaken(folder: &DataFolder) -> io::Result<()> {
    let marked = folder.asides_with(UNREAD)?;
    if marked.iter().any(|aside| is_overtaken(aside)) { unmark(&marked) } else { Ok(()) }
}

/// For a running store. After an error it must start again.
pub(super) fn look(
    log: &DiskLog,
    may_take_copies: impl FnOnce() -> bool,
    has_record: impl Fn(ShardId) -> bool,
    pace: &impl Fn(u64),
) -> Result<(), WriteError> {
    let folder = log.folder();
    let marked = folder.asides_with(UNREAD).unwrap_or_default();
    let Some(oldest) = marked.first() else { return Ok(()) };
    if !is_overtaken(oldest) && !is_blank(log) && mark(oldest, OVERTAKEN).is_err() {
        unmark(&marked).ok();
        return Ok(());
    }
    if is_overtaken(oldest) && !may_take_copies() || reads_whole(oldest, pace).is_err() {
        return Ok(());
    }
    // The read may have taken long. The next look goes by what the store has fetched meanwhile.
    if !is_overtaken(oldest) && !is_blank(log) {
        return Ok(());
    }
    if is_overtaken(oldest) {
        let old = folder.lock_aside(oldest).and_then(|aside| DiskLog::open(&Arc::new(aside)));
        let Ok(lacking) = old.and_then(|old| unread_copies::lacking(log, &old)) else { return Ok(()) };
        if lacking.iter().all(|stored| has_record(stored.group)) {
            unmark(&marked).ok();
            return Ok(());
        }
    }
    folder.note_damage(Damage::InLog, READS_AGAIN);
    Err(WriteError(format!("log: {READS_AGAIN}")))
}

/// The same for rows that did not come back with their log. `is_needed` says which copies find none on other stores.
pub(super) fn look_for_rows(
    (log, rocks): (&DiskLog, &Rocks),
    is_needed: impl Fn(ShardId) -> bool,
    pace: &impl Fn(u64),
) -> Result<(), WriteError> {
    let folder = &rocks.folder;
    let has_them = |aside: &PathBuf| {
        unread_copies::has_needed_rows((log, rocks), aside, &is_needed, pace).unwrap_or(false)
    };
    // A start takes a log back first.
    if folder.asides_with(UNREAD).is_ok_and(|it| it.is_empty())
        && folder.asides_with(ROWS_LEFT).is_ok_and(|it| it.iter().any(has_them))
    {
        folder.note_damage(Damage::InLog, READS_AGAIN);
        return Err(WriteError("state: rows that were set aside can be read again, and are needed".into()));
    }
    Ok(())
}

/// For a store whose copies all have their rows.
pub(super) fn forget_rows(folder: &DataFolder) -> io::Result<()> {
    folder.asides_with(ROWS_LEFT)?.iter().try_for_each(|aside| fs::remove_file(aside.join(ROWS_LEFT)))
}

/// For a start. The note goes last, so a start after a crash goes on with the move.
pub(super) fn move_back_if_wanted(folder: &Arc<DataFolder>, memory_bytes: usize) -> Result<(), OpenError> {
    if !folder.has_note(READS_AGAIN) {
        return Ok(());
    }
    // It fails for another node's folder.
    folder.raise_format()?;
    let marked = folder.asides_with(UNREAD)?;
    let parts_in =
        |aside: &Path| Vec::from_iter([STATE, LOG].into_iter().filter(|part| aside.join(part).exists()));
    if let Some(aside) = marked.first()
        && !is_overtaken(aside)
        // A part on a volume of its own cannot be renamed, so it takes the copies one by one.
        && !parts_in(aside).iter().any(|part| volumes::is_apart(&folder.path().join(part)))
        && (!folder.log_path().exists() || is_blank(&DiskLog::open(folder)?))
    {
        for part in parts_in(aside) {
            let here = folder.path().join(part);
            if here.exists() {
                fs::rename(&here, unused(aside, part))?;
            }
            fs::rename(aside.join(part), here)?;
            fs::File::open(folder.path())?.sync_all()?;
        }
        tracing::warn!("the log that was set aside can be read again, and has been moved back");
        unmark(&marked)?;
    } else if let Some(aside) = marked.first() {
        mark(aside, OVERTAKEN)?;
        match unread_copies::take_back(folder, aside, memory_bytes) {
            Ok(()) => mark(aside, ROWS_LEFT).and_then(|()| unmark(&marked))?,
            Err(OpenError::Corrupt(error)) => {
                tracing::error!(error, "cannot take back the copies that were set aside")
            }
            Err(error) => return Err(error),
        }
    } else {
        for aside in folder.asides_with(ROWS_LEFT)? {
            if let Err(error) = unread_copies::take_back_rows(folder, &aside, memory_bytes) {
                tracing::error!(%error, "cannot take back the rows that were set aside");
            }
        }
    }
    Ok(folder.remove_note()?)
}

/// For a start that moves nothing. The present log is sound, so the store runs on it, and looks again after a while.
pub(super) fn put_off_moving_back(folder: &DataFolder) -> Result<(), OpenError> {
    if !folder.has_note(READS_AGAIN) {
        return Ok(());
    }
    folder.raise_format()?;
    if let Some(aside) = folder.asides_with(UNREAD)?.first() {
        let has_begun = [STATE, LOG].into_iter().any(|part| unused(aside, part).exists());
        if has_begun {
            return Ok(());
        }
        mark(aside, OVERTAKEN)?;
    }
    Ok(folder.remove_note()?)
}

fn unused(aside: &Path, part: &str) -> PathBuf {
    aside.join(format!("{part}-unused"))
}

fn mark(aside: &Path, name: &str) -> io::Result<()> {
    fs::File::create(aside.join(name))?;
    fs::File::open(aside)?.sync_all()
}

fn is_overtaken(aside: &Path) -> bool {
    aside.join(OVERTAKEN).exists()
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
