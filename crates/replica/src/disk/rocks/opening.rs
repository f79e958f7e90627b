//! What a state must pass before RocksDB may change it. A start checks that, and so does the scrub.
//!
//! RocksDB takes some damage of its manifest for a torn end, and then deletes the files that the rest does not name.
//! So a note tells how far the manifest has surely got.

use std::fs;
use std::path::Path;

use bytes::Bytes;
use rocksdb::{DB, IteratorMode};
use tidewell_model::ShardId;
use xxhash_rust::xxh3::xxh3_64;

use super::bad_files::{is_damage, is_failed_read, unreadable_file};
use super::frozen::Links;
use super::scrub::confirmed;
use super::{NEW_FILE, Rocks, group_of_record, manifest, periods, record_rows, write_error};
use crate::WriteError;
use crate::disk::blame::{Unread, outlasting};
use crate::disk::tuning::{self, Budget};
use crate::disk::{DataFolder, OpenError};

/// Among the state's files. One that is missing or damaged claims nothing.
const NOTE: &str = "SEQUENCE";
/// More than one sync of the manifest covers: a record for each of RocksDB's jobs, and one for a write.
const MOST_RECORDS_IN_DOUBT: usize = 8;

pub(super) type Records = Vec<(ShardId, Bytes)>;

fn text_of_note(sequence: u64) -> String {
    format!("{sequence} {:016x}\n", xxh3_64(&sequence.to_le_bytes()))
}

pub(super) fn noted_sequence(state: &Path) -> u64 {
    let text = fs::read_to_string(state.join(NOTE)).unwrap_or_default();
    let sequence = text.split_once(' ').and_then(|(sequence, _)| sequence.parse().ok());
    sequence.filter(|&sequence| text_of_note(sequence) == text).unwrap_or(0)
}

/// Changes nothing. Other copies can stand in for a damaged row, but no group starts without its record.
fn check(state: &Path, noted_sequence: u64, is_direct: bool) -> Result<(DB, Records), String> {
    let mut options = tuning::database(&Budget::of(0), false);
    options.set_use_direct_reads(is_direct);
    let db = manifest::open_for_reading(&options, state)?;
    if db.latest_sequence_number() < noted_sequence {
        return Err("Corruption: the manifest lacks records that were synced".into());
    }
    periods::read_list(&db)?;
    let mut records = Vec::new();
    for row in record_rows(&db) {
        let (key, record) = row?;
        records
            .push((group_of_record(&key).ok_or("Corruption: a record has a malformed key")?, record.into()));
    }
    Ok((db, records))
}

/// Returns the groups' records.
pub fn check_at_start(folder: &DataFolder) -> Result<Records, OpenError> {
    examine(folder).map(|(records, _)| records)
}

/// Deletes what takes room and is of no use, without writing anything: a file that RocksDB never took, and its messages.
pub fn remove_leftovers(folder: &DataFolder) -> Result<(), OpenError> {
    // It may need that file.
    check_at_start(folder)?;
    for entry in fs::read_dir(folder.state_path())? {
        let entry = entry?;
        if entry.file_name().to_str().is_some_and(|name| name == NEW_FILE || name.starts_with("LOG")) {
            fs::remove_file(entry.path())?;
        }
    }
    Ok(folder.remove_temporaries()?)
}

/// For a state that is about to be opened for writing.
pub(super) fn prepare(folder: &DataFolder) -> Result<(), OpenError> {
    if let (_, Some(length)) = examine(folder)? {
        tracing::warn!("undoing the last change of the state's files, which was not completed");
        manifest::cut(&folder.state_path(), length)?;
    }
    Ok(())
}

/// Returns the groups' records, and the length to which the manifest must be cut, if any.
fn examine(folder: &DataFolder) -> Result<(Records, Option<u64>), OpenError> {
    let state = folder.state_path();
    let check = || outlasting(|| check(&state, noted_sequence(&state), false), |error| is_failed_read(error));
    let checked = check().or_else(|error| {
        // After a failed sync RocksDB deletes its link to the new file, although the manifest may have kept the record.
        // It knows each file by a unique id, so it takes no other for that one.
        match unreadable_file(&error).map(|name| state.join(&name[1..])) {
            Some(missing) if fs::hard_link(state.join(NEW_FILE), &missing).is_ok() => {
                let synced = fs::File::open(&state).and_then(|it| it.sync_all()).map_err(|it| it.to_string());
                synced.and_then(|()| check().or(Err(error))).inspect_err(|_| _ = fs::remove_file(&missing))
            }
            _ => Err(error),
        }
    });
    match checked {
        Ok((_, records)) => Ok((records, None)),
        Err(error) => check_without_last_records(folder, error).map_err(open_error),
    }
}

/// RocksDB can also delete a compaction's output after such a sync, but then keeps its inputs. Each beginning of the manifest
/// is a state that a crash might have left, and the note rules out those that lack a write.
fn check_without_last_records(folder: &DataFolder, error: String) -> Result<(Records, Option<u64>), String> {
    let noted = noted_sequence(&folder.state_path());
    if noted == 0 || unreadable_file(&error).is_none() || !error.contains("No such file") {
        return Err(error);
    }
    let (links, failed) = (Links::make(folder)?, |it| format!("cannot try a shorter manifest: {it}"));
    for length in
        manifest::earlier_lengths(links.path()).map_err(failed)?.into_iter().take(MOST_RECORDS_IN_DOUBT)
    {
        manifest::cut(links.path(), length).map_err(failed)?;
        match outlasting(|| check(links.path(), noted, false), |error| is_failed_read(error)) {
            Ok((_, records)) => return Ok((records, Some(length))),
            Err(other) if is_damage(&other) => {}
            Err(other) => return Err(links.describe(&other)),
        }
    }
    Err(error)
}

/// Whether a state that is not in use would open, and all its rows can be read.
pub fn is_sound(state: &Path) -> bool {
    state.exists()
        && check(state, noted_sequence(state), false)
            .is_ok_and(|(db, _)| db.iterator(IteratorMode::Start).all(|row| row.is_ok()))
}

pub(super) fn open_error(error: String) -> OpenError {
    if is_damage(&error) {
        OpenError::Corrupt(format!("state: {error}"))
    } else {
        std::io::Error::other(error).into()
    }
}

impl Rocks {
    /// Follows a write. After a failure the disk has an earlier note, which is still true.
    pub(super) fn note_sequence(&self) {
        if let Err(error) = self.folder.write_into_state(NOTE, &text_of_note(self.sequence())) {
            tracing::warn!(%error, "cannot note how far the state has been written");
        }
    }

    /// Checks the disk as a start would, and lists what that finds among the bad files.
    pub fn check_opening(&self) -> Result<(), Unread> {
        let result = confirmed(|| {
            // Before the manifest is copied, so that it claims no more than that has.
            let noted = noted_sequence(&self.folder.state_path());
            let links = Links::make(&self.folder)?;
            check(links.path(), noted, true).map(drop).map_err(|error| links.describe(&error))
        });
        match &result {
            Ok(()) => self.bad_files.set_manifest(false),
            Err(Unread::Damaged(error)) if self.names_a_file_in_use(&error.0) => {
                _ = self.bad_files.note(&error.0)
            }
            Err(Unread::Damaged(_)) => self.bad_files.set_manifest(true),
            Err(Unread::Hindered(_)) => {}
        }
        result
    }

    /// Has RocksDB write its manifest and `CURRENT` anew, from memory, unless a read fails.
    pub fn renew_manifest(&self) -> Result<(), WriteError> {
        let _alone = self.writing.lock();
        tuning::set_manifest_renewal(&self.db, true);
        let written = self.shield_from_search();
        tuning::set_manifest_renewal(&self.db, false);
        written.or_else(|error| if is_failed_read(error.as_ref()) { Ok(()) } else { Err(write_error(error)) })
    }
}
