//! Gives back the disk of spaces that have been emptied, and of copies whose rows have been dropped.
//!
//! Tombstones are small, so deleting a large space brings no compaction nearer, and a quiet store would keep its rows for ever.
//! Most of a dropped copy lies in files of its own, which are unlinked. The rest goes with the next batch.

use std::collections::BTreeMap;

use rocksdb::ReadOptions;
use tidewell_model::SpaceHash;
use tidewell_model::storage::{HashRange, Table};

use super::Rocks;
use super::files::bytes_of;
use super::keys::{bounded, end_key, row_key};
use crate::EngineWrite;
use crate::disk::leisure::Stints;

/// A compaction takes the whole first level along, so it must free at least this much, and this part of the store.
const LEAST_BYTES: u64 = 4 << 20;
const LEAST_SHARE: u64 = 100;
/// A space of which more than this or than half is left has not been emptied...
const MOST_BYTES_LEFT: usize = 1 << 20;
/// ...nor one that has lost some rows, and still has this many more than that.
const MOST_ROWS_LEFT: u64 = 64;
/// A start looks for deleted rows in pieces of up to this part of the store, and reads a little of each.
const PIECES: u64 = 32;

/// What one batch deletes.
#[derive(Default)]
pub struct Shrinkage {
    /// For each space with a deletion, by how many its deleted rows outnumber its written ones.
    spaces: BTreeMap<SpaceHash, i64>,
    /// The deleted ranges of stored keys.
    ranges: Vec<(Vec<u8>, Vec<u8>)>,
    /// The space of the last row, and how many of its rows have been written.
    written: (SpaceHash, i64),
    /// Of the file that holds the batch.
    sequence: u64,
    is_unknown: bool,
}

/// What is not yet worth a compaction.
#[derive(Default)]
pub(super) struct Gathered {
    /// The ranges of spaces that may have been emptied, each with how many rows it has lost.
    shrunk: BTreeMap<(SpaceHash, SpaceHash), u64>,
    /// The bytes of ranges of emptied spaces.
    spaces: BTreeMap<(SpaceHash, SpaceHash), u64>,
    /// The deleted ranges that still have rows in files, each with its tombstone's sequence and those rows' bytes.
    ranges: Vec<(Vec<u8>, Vec<u8>, u64, u64)>,
}

impl Shrinkage {
    /// What an earlier process may have deleted, and not lived to compact.
    pub fn unknown() -> Self {
        Self { is_unknown: true, ..Self::default() }
    }

    /// A space's rows come together, so one that has only grown needs no entry.
    pub fn count(&mut self, write: &EngineWrite<'_>) {
        let hash_in = |key: &[u8]| key.first_chunk().copied().map(SpaceHash::from_be_bytes);
        match *write {
            EngineWrite::Delete { table: Table::Data, key } => {
                let Some(hash) = hash_in(key) else { return };
                let written = if self.written.0 == hash { self.written.1 } else { 0 };
                *self.spaces.entry(hash).or_insert(-written) += 1;
            }
            EngineWrite::Put { table: Table::Data, key, .. } => {
                let Some(hash) = hash_in(key) else { return };
                self.written = (hash, if self.written.0 == hash { self.written.1 + 1 } else { 1 });
                self.spaces.entry(hash).and_modify(|net| *net -= 1);
            }
            EngineWrite::DeleteRange { table, start, end } => {
                let (start, end) = (row_key(table, start), end_key(table, end));
                self.ranges.extend((start < end).then(|| (start.to_vec(), end.to_vec())));
            }
            _ => {}
        }
    }

    /// `rocks` has just taken the batch.
    pub fn written(self, rocks: &Rocks) -> Self {
        Self { sequence: rocks.sequence(), ..self }
    }

    fn shrunk_spaces(&self) -> impl Iterator<Item = (SpaceHash, u64)> {
        self.spaces.iter().filter(|(_, net)| **net > 0).map(|(hash, net)| (*hash, *net as u64))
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
    /// Frees the ranges that the batch has deleted, if that is worth it, and notes its spaces. No older snapshot may be left.
    pub fn note_shrinkage(&self, shrinkage: Shrinkage) {
        // It would most likely fail, and the whole state is about to go.
        if self.bad_file().is_some() {
            return;
        }
        let gathered = &mut *self.emptied.lock();
        let shrunk = shrinkage.shrunk_spaces().map(|(hash, rows)| ((hash, hash), rows));
        let pieces = if shrinkage.is_unknown { self.pieces() } else { Vec::new() };
        for (spaces, rows) in shrunk.chain(pieces.into_iter().map(|it| ((it.first, it.last), u64::MAX))) {
            let lost = gathered.shrunk.entry(spaces).or_default();
            *lost = lost.saturating_add(rows);
        }
        self.dropped_ranges(shrinkage, gathered).into_iter().for_each(|keys| self.free(keys));
    }

    /// Looks at the spaces that have shrunk, and frees those that have next to nothing left, once that is worth it.
    /// True if it has stopped for a batch, which goes first.
    pub fn compact_emptied(&self) -> bool {
        let gathered = &mut *self.emptied.lock();
        let mut stints = self.leisure.start_job();
        while let Some(((first, last), lost_rows)) = gathered.shrunk.pop_first() {
            let spaces = HashRange { first, last };
            if let Some(bytes) = self.bytes_if_emptied(spaces, lost_rows, &mut stints) {
                gathered.spaces.insert((first, last), bytes);
            }
            if self.is_batch_due() {
                return true;
            }
        }
        let bytes = gathered.spaces.values().sum();
        if self.is_worth_compacting(bytes) && self.backlog().is_none() && self.bad_file().is_none() {
            tracing::info!(bytes, "compacting the rows of emptied spaces");
            let spaces = std::mem::take(&mut gathered.spaces).into_keys();
            spaces.for_each(|(first, last)| self.free(span(HashRange { first, last })));
        }
        false
    }

    /// After a failure, the rows go when their files are next merged.
    fn free(&self, (start, end): (Vec<u8>, Vec<u8>)) {
        self.merge_keys(&start[..]..&end[..], false).ok();
    }

    /// Unlinks their own files. Gives the ranges if the rest is a good part of the store, or of the free disk.
    fn dropped_ranges(&self, shrinkage: Shrinkage, gathered: &mut Gathered) -> Vec<(Vec<u8>, Vec<u8>)> {
        let _turn = self.compaction.take_turn();
        let files = self.files();
        // Until then, all that lies below it is older, and dead.
        let is_unmerged = |sequence| files.new.iter().any(|it| it.sequence == sequence && it.deletes_a_range);
        gathered.ranges.retain(|&(_, _, sequence, _)| is_unmerged(sequence));
        for (start, end) in shrinkage.ranges.into_iter().filter(|_| is_unmerged(shrinkage.sequence)) {
            self.unlink_files(&start, &end).ok();
            let left = self.bytes_between(&start, &end);
            gathered.ranges.push((start, end, shrinkage.sequence, left));
        }
        let left: u64 = gathered.ranges.iter().map(|&(.., bytes)| bytes).sum();
        let is_worth = left >= (bytes_of(self.files().all()) / 2).min(self.limits().batch_bytes);
        gathered.ranges.extract_if(.., |_| is_worth && left >= LEAST_BYTES).map(|it| (it.0, it.1)).collect()
    }

    /// Those that lie wholly in the range, and below the first level.
    pub(super) fn unlink_files(&self, start: &[u8], end: &[u8]) -> Result<(), rocksdb::Error> {
        // RocksDB includes the end, so it is given the last key of a file.
        let files = self.files();
        let last = files.all().map(|file| &file.last[..]).filter(|&last| start <= last && last < end).max();
        last.map_or(Ok(()), |last| self.db.delete_file_in_range(start, last))
    }

    pub(super) fn bytes_between(&self, start: &[u8], end: &[u8]) -> u64 {
        self.db.get_approximate_sizes(&[rocksdb::Range::new(start, end)])[0]
    }

    /// All spaces, in ranges that are small or have one hash.
    fn pieces(&self) -> Vec<HashRange> {
        let most = LEAST_BYTES.max(self.size(HashRange::ALL) / PIECES);
        let (mut pieces, mut left) = (Vec::new(), vec![HashRange::ALL]);
        while let Some(spaces @ HashRange { first, last }) = left.pop() {
            let (start, end) = span(spaces);
            if self.bytes_between(&start, &end) <= most || first == last {
                pieces.push(spaces);
            } else {
                let middle = first.midpoint(last);
                left.extend([HashRange { first: middle + 1, last }, HashRange { first, last: middle }]);
            }
        }
        pieces
    }

    fn is_worth_compacting(&self, bytes: u64) -> bool {
        bytes >= LEAST_BYTES && bytes >= self.size(HashRange::ALL) / LEAST_SHARE
    }

    /// What the spaces take on the disk, if next to nothing of that is in use.
    fn bytes_if_emptied(&self, spaces: HashRange, lost_rows: u64, stints: &mut Stints) -> Option<u64> {
        let ((start, end), most_rows) = (span(spaces), lost_rows.saturating_add(MOST_ROWS_LEFT));
        let mut options = bounded(ReadOptions::default(), &start, &end);
        options.fill_cache(false);
        let (mut rows, mut count, mut bytes) = (self.db.raw_iterator_opt(options), 0, 0);
        rows.seek_to_first();
        while let Some((key, value)) = rows.item() {
            stints.count(value.len());
            (count, bytes) = (count + 1, bytes + key.len() + value.len());
            if count > most_rows || bytes > MOST_BYTES_LEFT {
                return None;
            }
            rows.next();
        }
        rows.status().ok()?;
        let is_one_space = spaces.first == spaces.last;
        let stored = if is_one_space { self.measure(spaces) } else { self.bytes_between(&start, &end) };
        (stored > 2 * bytes as u64).then_some(stored)
    }
}
