//! Gives back the disk of spaces that have been emptied, and of copies whose rows have been dropped.
//!
//! Tombstones are small, so deleting a large space brings no compaction nearer, and a quiet store would keep its rows for ever.

use std::collections::BTreeMap;

use itertools::Itertools;
use rocksdb::{CompactOptions, ReadOptions};
use tidewell_model::SpaceHash;
use tidewell_model::storage::{HashRange, Table};

use super::Rocks;
use super::keys::{bounded, end_key, row_key};
use crate::EngineWrite;

/// A compaction rewrites the whole first level, so it must free at least this much, and this part of the store.
const LEAST_BYTES: u64 = 4 << 20;
const LEAST_SHARE: u64 = 100;
/// A space of which more than this or than half is left has not been emptied.
const MOST_BYTES_LEFT: usize = 1 << 20;
/// A start looks for deleted rows in pieces of up to this part of the store, and reads a little of each.
const PIECES: u64 = 32;

/// What one batch deletes.
#[derive(Default)]
pub struct Shrinkage {
    /// For each space with a deletion, by how many its deleted rows outnumber its written ones.
    spaces: BTreeMap<SpaceHash, i64>,
    /// The deleted ranges of stored keys that are worth a compaction.
    ranges: Vec<(Vec<u8>, Vec<u8>)>,
    is_unknown: bool,
}

impl Shrinkage {
    /// What an earlier process may have deleted, and not lived to compact.
    pub fn unknown() -> Self {
        Self { is_unknown: true, ..Self::default() }
    }

    /// Call it before `rocks` has the batch. A space's rows come together, so one that has only grown needs no entry.
    pub fn count(&mut self, rocks: &Rocks, write: &EngineWrite<'_>) {
        let hash_in = |key: &[u8]| key.first_chunk().copied().map(SpaceHash::from_be_bytes);
        match *write {
            EngineWrite::Delete { table: Table::Data, key } => {
                hash_in(key).into_iter().for_each(|hash| *self.spaces.entry(hash).or_default() += 1)
            }
            EngineWrite::Put { table: Table::Data, key, .. } => {
                hash_in(key).and_then(|hash| self.spaces.get_mut(&hash)).into_iter().for_each(|it| *it -= 1)
            }
            EngineWrite::DeleteRange { table, start, end } => {
                let (start, end) = (row_key(table, start), end_key(table, end));
                let size = || rocks.db.get_approximate_sizes(&[rocksdb::Range::new(&start, &end)])[0];
                if start < end && rocks.is_worth_compacting(size()) {
                    self.ranges.push((start.to_vec(), end.to_vec()));
                }
            }
            _ => {}
        }
    }

    fn shrunk_spaces(&self) -> impl Iterator<Item = SpaceHash> {
        self.spaces.iter().filter(|(_, net)| **net > 0).map(|(hash, _)| *hash)
    }

    pub fn is_empty(&self) -> bool {
        !self.is_unknown && self.ranges.is_empty() && self.shrunk_spaces().next().is_none()
    }
}

/// The stored keys of these spaces' documents.
fn span(spaces: HashRange) -> (Vec<u8>, Vec<u8>) {
    let end = [spaces.last.to_be_bytes(), [0xff; 8]].concat();
    (row_key(Table::Data, &spaces.first.to_be_bytes()).to_vec(), row_key(Table::Data, &end).to_vec())
}

impl Rocks {
    /// Compacts the deleted ranges, and the spaces that have next to nothing left if that is worth it. Older snapshots keep their rows.
    pub fn compact_emptied(&self, shrinkage: Shrinkage) {
        // It would most likely fail, and the whole state is about to go.
        if self.bad_file().is_some() {
            return;
        }
        let shrunk = shrinkage.shrunk_spaces().map(|hash| HashRange { first: hash, last: hash });
        let pieces = if shrinkage.is_unknown { self.pieces() } else { Vec::new() };
        let sized = shrunk.map(|space| (space, self.measure(space))).chain(pieces);
        let emptied = sized.filter(|&(spaces, bytes)| bytes > 0 && self.is_nearly_empty(spaces, bytes));
        let mut gathered = self.emptied.lock();
        gathered.extend(emptied.map(|(spaces, bytes)| ((spaces.first, spaces.last), bytes)));
        let (mut ranges, bytes) = (shrinkage.ranges, gathered.values().sum());
        // A compaction that fills the disk can stop the store, and must not do so again at every start.
        if self.is_worth_compacting(bytes) && (!shrinkage.is_unknown || self.has_room_to_drop(bytes)) {
            tracing::info!(bytes, "compacting the rows of emptied spaces");
            let spans = std::mem::take(&mut *gathered)
                .into_keys()
                .map(|(first, last)| span(HashRange { first, last }));
            // Those that may share a file go together, or it would be rewritten for each.
            let between = |end: &[u8], start: &[u8]| {
                self.db.get_approximate_sizes(&[rocksdb::Range::new(end, start)])[0]
            };
            ranges.extend(spans.coalesce(|one, next| {
                let are_near = next.0 <= one.1 || between(&one.1, &next.0) <= self.scale().file_bytes();
                if are_near { Ok((one.0, one.1.max(next.1))) } else { Err((one, next)) }
            }));
        } else if shrinkage.is_unknown && self.is_worth_compacting(bytes) {
            gathered.clear();
        }
        let mut options = CompactOptions::default();
        options.set_exclusive_manual_compaction(false);
        for (start, end) in ranges {
            self.db.compact_range_opt(Some(start), Some(end), &options);
        }
    }

    /// All spaces, in ranges that are small or have one hash, each with the bytes of its documents.
    fn pieces(&self) -> Vec<(HashRange, u64)> {
        let most = LEAST_BYTES.max(self.size(HashRange::ALL) / PIECES);
        let (mut pieces, mut left) = (Vec::new(), vec![HashRange::ALL]);
        while let Some(spaces @ HashRange { first, last }) = left.pop() {
            let (start, end) = span(spaces);
            let bytes = self.db.get_approximate_sizes(&[rocksdb::Range::new(&start, &end)])[0];
            if bytes <= most || first == last {
                pieces.push((spaces, bytes));
            } else {
                let middle = first.midpoint(last);
                left.extend([HashRange { first: middle + 1, last }, HashRange { first, last: middle }]);
            }
        }
        pieces
    }

    /// Whether the disk takes what is written when the first level joins the next, and `deleted` bytes are left out.
    fn has_room_to_drop(&self, deleted: u64) -> bool {
        let (Ok(files), Ok(volume)) = (self.db.live_files(), rustix::fs::statvfs(self.folder.path())) else {
            return false;
        };
        let next = files.iter().map(|file| file.level).filter(|&level| level > 0).min().unwrap_or(0);
        let down_to = |level| files.iter().filter(move |it| it.level <= level).map(|it| it.size as u64);
        let kept = down_to(i32::MAX).sum::<u64>().saturating_sub(deleted);
        kept.min(down_to(next).sum()) < volume.f_bavail * volume.f_frsize
    }

    fn is_worth_compacting(&self, bytes: u64) -> bool {
        bytes >= LEAST_BYTES && bytes >= self.size(HashRange::ALL) / LEAST_SHARE
    }

    fn is_nearly_empty(&self, spaces: HashRange, stored_bytes: u64) -> bool {
        let ((start, end), most) = (span(spaces), MOST_BYTES_LEFT.min(stored_bytes as usize / 2));
        let mut options = bounded(ReadOptions::default(), &start, &end);
        options.fill_cache(false);
        let (mut rows, mut bytes) = (self.db.raw_iterator_opt(options), 0);
        rows.seek_to_first();
        while let Some((key, value)) = rows.item().filter(|_| bytes <= most) {
            bytes += key.len() + value.len();
            rows.next();
        }
        bytes <= most && rows.status().is_ok()
    }
}
