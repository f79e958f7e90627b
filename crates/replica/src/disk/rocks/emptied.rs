//! Gives back the disk of spaces that have been emptied, and of copies whose rows have been dropped.
//!
//! Tombstones are small, so deleting a large space brings no compaction nearer, and a quiet store would keep its rows for ever.

use std::collections::BTreeMap;

use rocksdb::{CompactOptions, ReadOptions};
use tidewell_model::SpaceHash;
use tidewell_model::storage::{HashRange, Table};

use super::Rocks;
use super::keys::{bounded, end_key, row_key};
use crate::EngineWrite;

/// A compaction rewrites the whole first level, so it must free at least this much, and this part of the store.
const LEAST_BYTES: u64 = 4 << 20;
const LEAST_SHARE: u64 = 100;
/// A space of which more is left has not been emptied.
const MOST_BYTES_LEFT: usize = 1 << 20;

/// What one batch deletes.
#[derive(Default)]
pub struct Shrinkage {
    /// For each space with a deletion, by how many its deleted rows outnumber its written ones.
    spaces: BTreeMap<SpaceHash, i64>,
    /// The deleted ranges of stored keys that are worth a compaction.
    ranges: Vec<(Vec<u8>, Vec<u8>)>,
}

impl Shrinkage {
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
        self.ranges.is_empty() && self.shrunk_spaces().next().is_none()
    }
}

fn span(table: Table, hash: SpaceHash) -> (Vec<u8>, Vec<u8>) {
    let end = [hash.to_be_bytes(), [0xff; 8]].concat();
    (row_key(table, &hash.to_be_bytes()).to_vec(), row_key(table, &end).to_vec())
}

impl Rocks {
    /// Compacts the deleted ranges, and the spaces that have next to nothing left if that is worth it. Older snapshots keep their rows.
    pub fn compact_emptied(&self, shrinkage: Shrinkage) {
        // It would most likely fail, and the whole state is about to go.
        if self.bad_file().is_some() {
            return;
        }
        let size = |hash: SpaceHash| self.measure(HashRange { first: hash, last: hash });
        let sized = shrinkage.shrunk_spaces().map(|hash| (hash, size(hash)));
        let emptied =
            sized.filter(|&(hash, bytes)| bytes > 2 * MOST_BYTES_LEFT as u64 && self.is_nearly_empty(hash));
        let (emptied, sizes): (Vec<_>, Vec<u64>) = emptied.unzip();
        let mut ranges = shrinkage.ranges;
        if self.is_worth_compacting(sizes.iter().sum()) {
            tracing::info!(spaces = emptied.len(), "compacting the rows of emptied spaces");
            ranges.extend(emptied.into_iter().map(|hash| span(Table::Data, hash)));
        }
        let mut options = CompactOptions::default();
        options.set_exclusive_manual_compaction(false);
        for (start, end) in ranges {
            self.db.compact_range_opt(Some(start), Some(end), &options);
        }
    }

    fn is_worth_compacting(&self, bytes: u64) -> bool {
        bytes >= LEAST_BYTES && bytes >= self.size(HashRange::ALL) / LEAST_SHARE
    }

    fn is_nearly_empty(&self, hash: SpaceHash) -> bool {
        let (start, end) = span(Table::Data, hash);
        let mut options = bounded(ReadOptions::default(), &start, &end);
        options.fill_cache(false);
        let (mut rows, mut bytes) = (self.db.raw_iterator_opt(options), 0);
        rows.seek_to_first();
        while let Some((key, value)) = rows.item().filter(|_| bytes <= MOST_BYTES_LEFT) {
            bytes += key.len() + value.len();
            rows.next();
        }
        bytes <= MOST_BYTES_LEFT && rows.status().is_ok()
    }
}
