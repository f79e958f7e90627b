//! Takes single copies back from a folder that was set aside, once the store has fetched others.
//!
//! Only groups of which the store has had nothing since are taken, so it forgets no promise. A copy's log counts as lost until
//! its last write, and a start after a crash takes it again.

use std::collections::BTreeMap;
use std::io;
use std::path::Path;
use std::sync::Arc;

use tidewell_model::ShardId;
use tidewell_model::cluster::CONTROL_GROUP;
use tidewell_model::storage::{ReadError, Scan, View};

use super::full::free_bytes;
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
        let free = free_bytes(&engine.rocks.folder.state_path());
        if group != CONTROL_GROUP && free < ROOM_PER_BYTE * old.size(record.layout.range) {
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
    let records = engine.records().map_err(corrupt)?.into_iter();
    records.map(|(group, record)| Ok((group, decode_stored(group, &record).map_err(corrupt)?))).collect()
}

fn corrupt(error: ReadError) -> OpenError {
    OpenError::Corrupt(error.0)
}
