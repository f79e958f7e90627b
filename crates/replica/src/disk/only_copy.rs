//! The start of a store that cannot fetch what its log has lost.
//!
//! Other copies notice the same losses in [`Replicas::open`](crate::Replicas::open), and recover. Neither goes by the log's
//! files, so it does not matter how those were harmed, or whether they have a note.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::{fs, io};

use bytes::Bytes;
use tidewell_model::storage::ReadError;
use tidewell_model::{NodeId, ShardId};

use super::folder::Damage;
use super::{DataFolder, Disk, DiskLog, OpenError, rocks};
use crate::Log;
use crate::group_log::{GroupLog, LogState};
use crate::layout::{Position, Record, decode_stored};
use crate::marker::{Marker, Stamper, is_bookkeeping};

/// An operator makes this file, and it counts for one start.
const CONSENT: &str = "ACCEPT_LOSS";

impl Disk {
    /// Like [`Disk::open`], but a log that lacks anything that its copies need is corrupt. It can then still be mended.
    pub fn open_only_copy(
        folder: &Arc<DataFolder>,
        memory_bytes: usize,
        marker: &Marker,
    ) -> Result<Disk, OpenError> {
        Disk::put_off_moving_back(folder)?;
        match fs::remove_file(folder.path().join(CONSENT)) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            removed => {
                removed?;
                tracing::warn!("starting with whatever the log still has, as {CONSENT} allows");
                return Disk::open_with_what_is_left(folder, memory_bytes);
            }
        }
        if !folder.is_fresh()? {
            folder.raise_format()?;
            DiskLog::check_note(folder)?;
        }
        let disk = Disk::open_untidied(folder, memory_bytes, |log| {
            let records = BTreeMap::from_iter(rocks::check_at_start(folder)?);
            // With a note, a log that is behind the marker has been restored on purpose.
            let marker = DiskLog::has_blank_note(folder)?.then_some(marker);
            match check_log(log, &records, marker)
                .map_err(|lack| OpenError::Corrupt(format!("log: {}", lack.0)))?
            {
                Some(id) => Err(OpenError::Corrupt(format!("state: it has lost rows of group {id}"))),
                None => Ok(()),
            }
        })?;
        disk.log.tidy().map(|()| disk)
    }

    /// For a store without a map: whether its state knows of a group that has no other member.
    pub fn has_an_only_copy(folder: &DataFolder, store: NodeId) -> bool {
        let records = rocks::read_records(folder).into_iter().filter(|(id, _)| !is_bookkeeping(*id));
        let mut records = records.flat_map(|(id, record)| decode_stored::<Record>(id, &record));
        records.any(|record| record.has_state() && record.layout.nodes().eq([store]))
    }

    /// Sets aside the log's damaged files, and then its oldest, until the rest can be replayed.
    fn open_with_what_is_left(folder: &Arc<DataFolder>, memory_bytes: usize) -> Result<Disk, OpenError> {
        if folder.state_path().exists() {
            fs::create_dir_all(folder.log_path())?;
        }
        folder.is_fresh()?;
        DiskLog::forget_note(folder)?;
        let mut aside = None;
        loop {
            let error = match Disk::open(folder, memory_bytes) {
                Err(error) if Damage::InLog.explains(&error) => error,
                result => return result,
            };
            let Some(file) = DiskLog::file_to_do_without(folder)? else { return Err(error) };
            let kept_in = aside.map_or_else(|| folder.new_aside(), Ok)?;
            tracing::error!(%error, file, kept_in = %kept_in.display(), "doing without a file of the log");
            super::volumes::move_file(&folder.log_path(), &file, &kept_in)?;
            aside = Some(kept_in);
        }
    }
}

/// Returns a group whose rows are from before its log's start, if there is one.
fn check_log(
    log: &Arc<DiskLog>,
    records: &BTreeMap<ShardId, Bytes>,
    marker: Option<&Marker>,
) -> Result<Option<ShardId>, ReadError> {
    let (groups, mut stamper) = (log.groups()?, Stamper::new(Marker::default(), 0));
    let stamp = stamper.note_stored(&groups)?;
    if stamp.is_some_and(|it| !stamper.adds_up_to(it) || marker.is_some_and(|marker| marker.is_beyond(it))) {
        return Err(ReadError("it lacks records that were synced, so a file is missing or short".into()));
    }
    for stored in groups.iter().filter(|stored| !is_bookkeeping(stored.group)) {
        let (id, last_index) = (stored.group, stored.last_index.unwrap_or(0));
        let base = decode_stored::<LogState>(id, &stored.state)?.base;
        let record = records.get(&id).map_or(Ok(Record::BLANK), |record| decode_stored(id, record))?;
        let is_behind = record.applied.index < base.index;
        if is_behind && base > Position::BIRTH && (record.has_state() || !records.contains_key(&id)) {
            return Ok(Some(id));
        }
        GroupLog::load(id, log.clone(), base, if is_behind { base } else { record.applied }, last_index)?;
    }
    Ok(None)
}
