//! How a core reads and writes replicated state. The replica crate implements these traits.

use bytes::Bytes;

use crate::following::ShardLog;
use crate::{Millis, SpaceHash};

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
    /// Small and rarely read: logs, and the keys and outcomes of format 1.
    History,
    /// The control group's state, which belongs to no shard.
    Control,
    /// The keys or the outcomes of one period, which [expire](Txn::expire) together.
    Period(Period),
}

impl Table {
    /// Those that every shard has. It has one more for each of its periods.
    pub const OF_SHARDS: [Table; 4] = [Table::Spaces, Table::Data, Table::Queues, Table::History];

    pub fn period(self) -> Option<Period> {
        if let Self::Period(period) = self { Some(period) } else { None }
    }
}

/// A stretch of a shard's age clock, named by the second at which it ends. Bytes, to keep [`Table`] small.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, serde::Serialize, serde::Deserialize)]
#[serde(from = "u32", into = "u32")]
pub struct Period(pub [u8; 4]);

impl Period {
    /// The tables from this one on hold segments of change logs, and their names are no times.
    const FIRST_OF_CHANGE_LOGS: u32 = 1 << 31;

    pub fn of_change_log(segment: u32) -> Self {
        (Self::FIRST_OF_CHANGE_LOGS | segment).into()
    }

    pub fn is_of_a_change_log(self) -> bool {
        u32::from(self) >= Self::FIRST_OF_CHANGE_LOGS
    }

    /// Of a period's two tables, the first has its idempotency keys, and the second its outcomes.
    pub fn holds_keys(self) -> bool {
        u32::from(self).is_multiple_of(2) && !self.is_of_a_change_log()
    }

    pub fn end(self) -> Millis {
        Millis::from(u32::from(self)) * 1000
    }
}

impl From<u32> for Period {
    fn from(seconds: u32) -> Self {
        Self(seconds.to_be_bytes())
    }
}

impl From<Period> for u32 {
    fn from(period: Period) -> Self {
        u32::from_be_bytes(period.0)
    }
}

impl std::fmt::Debug for Period {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        u32::from(*self).fmt(f)
    }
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

    /// Whether a shard that begins at `first` has split off from this range.
    pub fn is_divided_at(self, first: SpaceHash) -> bool {
        self.first < first && first <= self.last
    }

    pub fn is_covered_by(self, parts: impl IntoIterator<Item = HashRange>) -> bool {
        let mut parts = Vec::from_iter(parts);
        parts.sort_by_key(|part| part.first);
        let first_gap = parts.iter().try_fold(self.first, |hash, part| match part.contains(hash) {
            true => part.last.checked_add(1),
            false => Some(hash),
        });
        first_gap.is_none_or(|hash| hash > self.last)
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

/// About how many bytes some rows take, with older versions that are still kept.
#[derive(Clone, Copy, Debug, Default)]
pub struct Footprint {
    pub in_memory: u64,
    /// These may be compressed.
    pub in_files: u64,
}

pub trait View {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError>;

    /// Visits keys and values in order, for as long as `visit` returns true.
    fn scan(&self, scan: Scan<'_>, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), ReadError>;

    /// It reads no row from a disk. A view that cannot tell gives nothing.
    fn footprint(&self, _scan: Scan<'_>) -> Footprint {
        Footprint::default()
    }

    /// The same state for the keys of these scans alone, which can be kept for long at a cost of at most `bytes` of
    /// memory. `None` if there is no such view.
    fn narrowed(&self, _scans: &[Scan<'_>], _bytes: usize) -> Option<SharedView> {
        None
    }

    /// The entries that have led to this state. Only a view for a continuous backup has them.
    fn log(&self) -> Option<&dyn ShardLog> {
        None
    }
}

pub type SharedView = std::sync::Arc<dyn View + Send + Sync>;

impl<V: View> View for std::sync::Arc<V> {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        V::get(self, table, key)
    }

    fn scan(&self, scan: Scan<'_>, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), ReadError> {
        V::scan(self, scan, visit)
    }

    fn footprint(&self, scan: Scan<'_>) -> Footprint {
        V::footprint(self, scan)
    }
}

/// A leader's view: applied state under its own pending writes. All that is written between two
/// calls of [`Txn::allow_cut`] goes into one log entry, so it commits whole or not at all, and never before earlier writes.
pub trait Txn: View {
    fn put(&mut self, table: Table, key: &[u8], value: &[u8]);
    fn delete(&mut self, table: Table, key: &[u8]);

    /// Drops all of a period's rows in a range, at the cost of one write. Reads may find them until it is applied.
    /// Once it has committed, even older views may lack them.
    fn expire(&mut self, period: Period, range: HashRange);

    /// Puts a row under a key that has none. If it is deleted in the same entry, neither is written.
    fn insert(&mut self, table: Table, key: &[u8], value: &[u8]) {
        self.put(table, key, value);
    }

    /// What follows may go into a later entry. So no entry is much larger than what lies between two calls.
    fn allow_cut(&mut self) {}

    /// Adds [records](crate::change_feed::records) to the shard's change log, in the same entry as the last writes.
    fn annex(&mut self, _records: &[u8]) {}
}

/// Tables in memory, for tests and simulations. A clone is a cheap snapshot.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct MemoryTables(pub imbl::OrdMap<(Table, Bytes), Bytes>);

impl MemoryTables {
    /// Those that have a row, oldest first.
    pub fn periods(&self) -> Vec<Period> {
        let first_from = |seconds: u32| {
            self.0
                .get_next(&(Table::Period(seconds.into()), Bytes::new()))
                .and_then(|(row, _)| row.0.period())
        };
        std::iter::successors(first_from(0), |&last| first_from(u32::from(last).checked_add(1)?)).collect()
    }
}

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

    fn expire(&mut self, period: Period, range: HashRange) {
        let is_expired = |(table, key): &(Table, Bytes)| {
            *table == Table::Period(period)
                && key.first_chunk().is_some_and(|&hash| range.contains(SpaceHash::from_be_bytes(hash)))
        };
        self.0 = std::mem::take(&mut self.0).into_iter().filter(|(row, _)| !is_expired(row)).collect();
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
