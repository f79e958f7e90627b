//! Gives back the disk of spaces that have been emptied.
//!
//! Tombstones are small, so deleting a large space brings no compaction nearer, and a quiet store would keep its rows for ever.

use std::collections::BTreeMap;

use rocksdb::{CompactOptions, ReadOptions};
use tidewell_model::SpaceHash;
use tidewell_model::storage::{HashRange, Table};

use super::Rocks;
use super::keys::{bounded, row_key};
use crate::EngineWrite;

/// A compaction rewrites the whole first level, so it must free at least this much, and this part of the store.
const LEAST_BYTES: u64 = 4 << 20;
const LEAST_SHARE: u64 = 100;
/// A space of which more is left has not been emptied.
const MOST_BYTES_LEFT: usize = 1 << 20;

/// For each space with a deletion in one batch, by how many its deleted rows outnumber its written ones.
#[derive(Default)]
pub struct Shrinkage(BTreeMap<SpaceHash, i64>);

impl Shrinkage {
    /// A space's rows come together, so one that has only grown needs no entry.
    pub fn count(&mut self, write: &EngineWrite<'_>) {
        let hash_in = |key: &[u8]| key.first_chunk().copied().map(SpaceHash::from_be_bytes);
        match *write {
            EngineWrite::Delete { table: Table::Data, key } => {
                hash_in(key).into_iter().for_each(|hash| *self.0.entry(hash).or_default() += 1)
            }
            EngineWrite::Put { table: Table::Data, key, .. } => {
                hash_in(key).and_then(|hash| self.0.get_mut(&hash)).into_iter().for_each(|it| *it -= 1)
            }
            _ => {}
        }
    }

    pub fn spaces(self) -> impl Iterator<Item = SpaceHash> {
        self.0.into_iter().filter(|(_, net)| *net > 0).map(|(hash, _)| hash)
    }
}

fn span(table: Table, hash: SpaceHash) -> (Vec<u8>, Vec<u8>) {
    let end = [hash.to_be_bytes(), [0xff; 8]].concat();
    (row_key(table, &hash.to_be_bytes()).to_vec(), row_key(table, &end).to_vec())
}

impl Rocks {
    /// Compacts those of the spaces that have next to nothing left, if that is worth it. Older snapshots keep their rows.
    pub fn compact_emptied(&self, spaces: Vec<SpaceHash>) {
        let size = |hash: SpaceHash| self.measure(HashRange { first: hash, last: hash });
        let sized = spaces.into_iter().map(|hash| (hash, size(hash)));
        let emptied =
            sized.filter(|&(hash, bytes)| bytes > 2 * MOST_BYTES_LEFT as u64 && self.is_nearly_empty(hash));
        let (emptied, sizes): (Vec<_>, Vec<u64>) = emptied.unzip();
        if sizes.iter().sum::<u64>() < LEAST_BYTES.max(self.size(HashRange::ALL) / LEAST_SHARE) {
            return;
        }
        tracing::info!(spaces = emptied.len(), "compacting the rows of emptied spaces");
        let mut options = CompactOptions::default();
        options.set_exclusive_manual_compaction(false);
        for (start, end) in emptied.into_iter().map(|hash| span(Table::Data, hash)) {
            self.db.compact_range_opt(Some(start), Some(end), &options);
        }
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
