//! Takes single copies back from a folder that was set aside, once the store has fetched others.
//!
//! Only groups of which the store has had nothing since are taken, so it forgets no promise. A copy's log counts as lost until
//! its last write, and a start after a crash takes it again. Rows that cannot be read then, or do not fit, can follow at a later start.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use bytes::Bytes;
use tidewell_model::ShardId;
use tidewell_model::cluster::CONTROL_GROUP;
use tidewell_model::storage::{ReadError, Scan, View};

use super::full::free_bytes;
use super::rocks::{Rereader, Rocks};
use super::salvage::flush;
use super::{DataFolder, DiskEngine, DiskLog, OpenError};
use crate::command::Territory;
use crate::group_log::LogState;
use crate::layout::{Contents, Record, decode_stored, encode_stored};
use crate::marker::is_bookkeeping;
use crate::{Engine, EngineWrite, Log, LogBatch, LogWrite, StoredGroup};

const BATCH_BYTES: usize = 8 << 20;
/// New rows are not compressed, and compacting them needs as much again. With less room they are fetched, which heeds the reserve.
const ROOM_PER_BYTE: u64 = 4;

/// For an old state that a running store only reads.
const MEMORY_TO_LOOK: usize = 32 << 20;

/// The groups of `old` in which the store has not taken part with `log`.
pub(super) fn lacking(log: &DiskLog, old: &DiskLog) -> Result<Vec<StoredGroup>, OpenError> {
    let is_lost = |it: &StoredGroup| {
        decode_stored::<LogState>(it.group, &it.state).is_ok_and(|it| it.lost && it.base.index == 0)
    };
    let (own, mut groups) = (log.groups().map_err(corrupt)?, old.groups().map_err(corrupt)?);
    groups.retain(|old| {
        !is_bookkeeping(old.group)
            && !is_lost(old)
            && own.iter().all(|it| it.group != old.group || is_lost(it))
    });
    Ok(groups)
}

pub(super) fn take_back(
    folder: &Arc<DataFolder>,
    aside: &Path,
    memory_bytes: usize,
) -> Result<(), OpenError> {
    let aside = Arc::new(folder.lock_aside(aside)?);
    let (log, old_log) = (DiskLog::open(folder)?, DiskLog::open(&aside)?);
    log.tidy()?;
    let mut engine = DiskEngine::open(folder, false, memory_bytes / 2)?;
    let old_engine = match DiskEngine::open(&aside, false, memory_bytes / 2) {
        Err(OpenError::Corrupt(_)) => None,
        opened => Some(opened?),
    };
    let (own, old_records) =
        (records(&engine)?, old_engine.as_ref().map(records).transpose()?.unwrap_or_default());
    for stored in lacking(&log, &old_log)? {
        let (group, record) = (stored.group, old_records.get(&stored.group));
        let is_unchanged =
            |now: &Record| record.is_some_and(|it| (&it.layout, it.applied) == (&now.layout, now.applied));
        if !own.get(&group).is_none_or(is_unchanged) {
            continue;
        }
        if let Some((old, record)) = old_engine.as_ref().zip(record)
            && !is_taken(group, record, &own)
        {
            copy_rows(old, &mut engine, group, record)?;
        }
        // raft-engine keeps a thread's last block, whichever log it is from.
        let copy = || copy_log(&old_log, &log, stored);
        std::thread::scope(|scope| scope.spawn(copy).join().expect("a log's panics are caught"))?;
        tracing::warn!(
            group,
            "the log that was set aside can be read again, and this copy has been taken back"
        );
    }
    Ok(())
}

/// For copies that have got their logs back earlier.
pub(super) fn take_back_rows(
    folder: &Arc<DataFolder>,
    aside: &Path,
    memory_bytes: usize,
) -> Result<(), OpenError> {
    let log = DiskLog::open(folder)?;
    let mut engine = DiskEngine::open(folder, false, memory_bytes / 2)?;
    let old = DiskEngine::open(&Arc::new(folder.lock_aside(aside)?), false, memory_bytes / 2)?;
    for (group, record) in without_rows(&log, &records(&engine)?, &old)? {
        copy_rows(&old, &mut engine, group, &record)?;
    }
    Ok(())
}

/// Whether that would bring the rows of a copy that `is_needed`.
pub(super) fn has_needed_rows(
    (log, rocks): (&DiskLog, &Rocks),
    aside: &Path,
    is_needed: impl Fn(ShardId) -> bool,
    pace: &impl Fn(u64),
) -> Result<bool, OpenError> {
    let old = DiskEngine::open(&Arc::new(rocks.folder.lock_aside(aside)?), false, MEMORY_TO_LOOK)?;
    let reads_whole = |group, record: &Record| {
        let territory = Territory::of(group, record.layout.range);
        Rereader::new(old.rocks.clone()).reread(territory, pace).is_ok()
    };
    let wanted = without_rows(log, &decoded(rocks.records())?, &old)?;
    Ok(wanted.iter().any(|(&group, record)| {
        is_needed(group) && fits(&old, &rocks.folder, group, record) && reads_whole(group, record)
    }))
}

/// The records in `old` of the copies that have no rows, and whose logs can go on from those.
fn without_rows(
    log: &DiskLog,
    own: &BTreeMap<ShardId, Record>,
    old: &DiskEngine,
) -> Result<BTreeMap<ShardId, Record>, OpenError> {
    let (logs, mut found) = (log.groups().map_err(corrupt)?, records(old)?);
    found.retain(|&group, record| {
        let stored = logs.iter().find(|it| it.group == group);
        let state = stored.and_then(|it| decode_stored::<LogState>(group, &it.state).ok());
        let lacks_them = |now: &Record| {
            now.contents == Contents::Partial && now.layout == record.layout && now.applied <= record.applied
        };
        record.has_state()
            && state.is_some_and(|it| !it.lost && it.base.index <= record.applied.index)
            && own.get(&group).is_none_or(lacks_them)
            && !is_taken(group, record, own)
    });
    Ok(found)
}

fn fits(old: &DiskEngine, folder: &DataFolder, group: ShardId, record: &Record) -> bool {
    let wanted = if group == CONTROL_GROUP { 0 } else { ROOM_PER_BYTE * old.size(record.layout.range) };
    let fits = wanted <= free_bytes(&folder.state_path());
    if !fits {
        tracing::error!(
            group,
            "taking back the rows that were set aside needs {} MiB of free disk",
            wanted.div_ceil(1 << 20)
        );
    }
    fits
}

/// Whether a shard that has split off since has some of its range.
fn is_taken(group: ShardId, record: &Record, own: &BTreeMap<ShardId, Record>) -> bool {
    let mut others = own.iter().filter(|&(&id, it)| id != group && it.contents != Contents::Absent);
    others.any(|(&id, it)| {
        ![id, group].contains(&CONTROL_GROUP) && it.layout.range.overlaps(record.layout.range)
    })
}

fn copy_rows(
    old: &DiskEngine,
    engine: &mut DiskEngine,
    group: ShardId,
    record: &Record,
) -> Result<(), OpenError> {
    let note = |engine: &mut DiskEngine, contents| {
        let record = &encode_stored(&Record { contents, ..record.clone() });
        engine
            .write(&[EngineWrite::Record { group, record }])
            .and_then(|()| flush(engine))
            .map_err(io::Error::other)
    };
    if record.has_state() {
        note(engine, Contents::Partial)?;
        if !fits(old, &engine.rocks.folder, group, record) {
            return Ok(());
        }
        let territory = Territory::of(group, record.layout.range);
        let (start, end) = (territory.start(), territory.end());
        for table in territory.tables(&old.periods() | &engine.periods()) {
            let mut written = engine.write(&[EngineWrite::DeleteRange { table, start, end }]);
            let read = old.scan(Scan { table, start, end, reverse: false }, &mut |key, value| {
                written =
                    written.clone().and_then(|()| engine.write(&[EngineWrite::Put { table, key, value }]));
                written.is_ok()
            });
            written.map_err(io::Error::other)?;
            if read.is_err() {
                return Ok(());
            }
        }
    }
    Ok(note(engine, record.contents)?)
}

fn copy_log(old: &DiskLog, log: &DiskLog, stored: StoredGroup) -> Result<(), OpenError> {
    let StoredGroup { group, state, last_index } = stored;
    let write = |it| log.write(&[LogBatch { token: 0, writes: vec![(group, it)] }]).map_err(io::Error::other);
    write(LogWrite::Clear)?;
    write(LogWrite::State(encode_stored(&LogState { lost: true, ..LogState::default() })))?;
    let (mut next, last) = last_index.and(old.span(group)).unwrap_or((1, 0));
    while next <= last {
        let entries = old.entries(group, next, last + 1, BATCH_BYTES).map_err(corrupt)?;
        next += entries.len() as u64;
        write(LogWrite::Append(entries))?;
    }
    Ok(write(LogWrite::State(state))?)
}

fn records(engine: &DiskEngine) -> Result<BTreeMap<ShardId, Record>, OpenError> {
    decoded(engine.records())
}

fn decoded(
    records: Result<Vec<(ShardId, Bytes)>, ReadError>,
) -> Result<BTreeMap<ShardId, Record>, OpenError> {
    let records = records.map_err(corrupt)?.into_iter();
    records.map(|(group, record)| Ok((group, decode_stored(group, &record).map_err(corrupt)?))).collect()
}

fn corrupt(error: ReadError) -> OpenError {
    OpenError::Corrupt(error.0)
}
