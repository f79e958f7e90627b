//! Reading a shard's log, for a continuous backup.

use std::collections::VecDeque;

use bytes::Bytes;
use tidewell_model::SpaceHash;
use tidewell_model::following::{Bookmark, LogCursor, ShardLog};

use super::rows::PAGE_BYTES;

/// The snapshot is taken as the entry with the id is applied, so few can have followed.
const MOST_ENTRIES_AFTER_ID: usize = 10_000;

/// A cut deletes this row, which never exists. It has the empty name, as the age clock's rows do.
pub(crate) fn key_of_cut(first: SpaceHash, id: u64) -> Vec<u8> {
    [&first.to_be_bytes()[..], &[0], &id.to_be_bytes()].concat()
}

pub(super) fn bookmark(log: &dyn ShardLog, id: u64) -> Option<Bookmark> {
    let (last, id, mut entries) = (log.applied(), id.to_be_bytes(), VecDeque::new());
    for first in (1..=last).rev().take(MOST_ENTRIES_AFTER_ID) {
        entries.push_front(log.entries(first, first, 0).pop()?);
        if entries[0].windows(id.len()).any(|bytes| bytes == id) {
            let hash = entries.iter().fold(0, |hash, entry| Bookmark::hash_on(hash, entry));
            return Some(Bookmark { first, last, hash });
        }
    }
    None
}

/// Empty if this copy no longer has the next entry, or never had. `None` if it has yet to apply it.
pub(super) fn page(log: Option<&dyn ShardLog>, cursor: &LogCursor) -> Option<Vec<Bytes>> {
    let Some(log) = log else { return Some(Vec::new()) };
    (cursor.next <= log.applied()).then(|| log.entries(cursor.next, cursor.last, PAGE_BYTES))
}
