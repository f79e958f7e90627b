//! The groups' records of a state that is being given up.
//!
//! With damage at the end of any file, the next start cannot read them. The running store mostly can, from what it has open.

use std::fs;
use std::path::Path;

use tidewell_model::ShardId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Rocks;
use super::opening::{Records, noted_sequence};
use crate::layout::{decode_stored, encode_stored};

const NOTE: &str = "RECORDS";

/// It fits only the state that they were read from, so a later write voids the note.
fn checksum(encoded: &[u8], sequence: u64) -> [u8; 8] {
    xxh3_64_with_seed(encoded, sequence).to_le_bytes()
}

impl Rocks {
    /// It needs no sync, since records are of no help after a reboot.
    pub(super) fn note_last_records(&self) {
        let sequence = self.sequence();
        let Ok(records) = self.records() else { return };
        let encoded = encode_stored(&Vec::from_iter(records.iter().map(|(id, record)| (id, &record[..]))));
        let note = [&checksum(&encoded, sequence), &encoded[..]].concat();
        if let Err(error) = fs::write(self.folder.state_path().join(NOTE), note) {
            tracing::warn!(%error, "cannot note the groups' records");
        }
    }
}

pub(super) fn read(state: &Path) -> Option<Records> {
    let note = fs::read(state.join(NOTE)).ok()?;
    let (_, encoded) =
        note.split_first_chunk().filter(|it| *it.0 == checksum(it.1, noted_sequence(state)))?;
    let records: Vec<(ShardId, Vec<u8>)> = decode_stored(0, encoded).ok()?;
    Some(records.into_iter().map(|(id, record)| (id, record.into())).collect())
}

/// For a state that is used again.
pub(super) fn forget(state: &Path) {
    fs::remove_file(state.join(NOTE)).ok();
}
