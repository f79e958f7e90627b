//! How a core reads and writes replicated state. The replica crate implements these traits.

use bytes::Bytes;

use crate::SpaceHash;

/// Each table is ordered by key. Every key of a shard's tables starts with a space's hash, big-endian,
/// so that a shard is one key range of each and a split moves no data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
pub enum Table {
    /// One small, often rewritten row for each space. A new leader scans them all.
    Spaces,
    /// Large and long-lived: documents, programs, code, edges, marks.
    Data,
    /// Rows that are mostly deleted within milliseconds: events, changes, outbox rows.
    Queues,
    /// Written once, rarely read, and expired in the end: outcomes, keys, logs.
    History,
    /// The control group's state, which belongs to no shard.
    Control,
}

impl Table {
    pub const OF_SHARDS: [Table; 4] = [Table::Spaces, Table::Data, Table::Queues, Table::History];
}

/// The hashes `first ..= last`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
#[serde(try_from = "(SpaceHash, SpaceHash)")]
pub struct HashRange {
    pub first: SpaceHash,
    pub last: SpaceHash,
}

impl TryFrom<(SpaceHash, SpaceHash)> for HashRange {
    type Error = &'static str;

    fn try_from((first, last): (SpaceHash, SpaceHash)) -> Result<Self, Self::Error> {
        if first <= last { Ok(Self { first, last }) } else { Err("a range of hashes ends before it begins") }
    }
}

impl HashRange {
    pub const ALL: HashRange = HashRange { first: 0, last: SpaceHash::MAX };

    pub fn contains(self, hash: SpaceHash) -> bool {
        self.first <= hash && hash <= self.last
    }

    pub fn overlaps(self, other: HashRange) -> bool {
        self.first <= other.last && other.first <= self.last
    }
}

/// This copy cannot read a row. Never to be taken for absence.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("cannot read stored data: {0}")]
pub struct ReadError(pub String);

/// The keys from `start`, inclusive, up to `end`, exclusive, or to the end of the table.
#[derive(Clone, Copy, Debug)]
pub struct Scan<'a> {
    pub table: Table,
    pub start: &'a [u8],
    pub end: Option<&'a [u8]>,
    pub reverse: bool,
}

pub trait View {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError>;

    /// Visits keys and values in order, for as long as `visit` returns true.
    fn scan(&self, scan: Scan<'_>, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), ReadError>;
}

impl<V: View> View for std::sync::Arc<V> {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        V::get(self, table, key)
    }

    fn scan(&self, scan: Scan<'_>, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), ReadError> {
        V::scan(self, scan, visit)
    }
}

/// A leader's view: applied state under its own pending writes. All that is written through one
/// of these goes into one log entry, so it commits whole or not at all, and never before earlier writes.
pub trait Txn: View {
    fn put(&mut self, table: Table, key: &[u8], value: &[u8]);
    fn delete(&mut self, table: Table, key: &[u8]);

    /// Puts a row under a key that has none. If it is deleted in the same entry, neither is written.
    fn insert(&mut self, table: Table, key: &[u8], value: &[u8]) {
        self.put(table, key, value);
    }
}

/// Tables in memory, for tests and simulations. A clone is a cheap snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryTables(pub imbl::OrdMap<(Table, Bytes), Bytes>);

impl View for MemoryTables {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        Ok(self.0.get(&(table, Bytes::copy_from_slice(key))).cloned())
    }

    fn scan(&self, scan: Scan<'_>, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), ReadError> {
        let mut rows = self.0.range((scan.table, Bytes::copy_from_slice(scan.start))..).take_while(
            |((table, key), _)| *table == scan.table && scan.end.is_none_or(|end| &key[..] < end),
        );
        if scan.reverse {
            rows.collect::<Vec<_>>().into_iter().rev().all(|((_, key), value)| visit(key, value));
        } else {
            rows.all(|((_, key), value)| visit(key, value));
        }
        Ok(())
    }
}

impl Txn for MemoryTables {
    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) {
        self.0.insert((table, Bytes::copy_from_slice(key)), Bytes::copy_from_slice(value));
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.0.remove(&(table, Bytes::copy_from_slice(key)));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_range_that_runs_backwards_does_not_decode() {
        let decode = |range: HashRange| postcard::from_bytes(&postcard::to_stdvec(&range).unwrap()).ok();
        assert_eq!(decode(HashRange::ALL), Some(HashRange::ALL));
        assert_eq!(decode(HashRange { first: 2, last: 1 }), None);
    }
}
