//! The handle through which a core reads and writes a group that this node serves.

use bytes::Bytes;
use tidewell_model::ShardId;
use tidewell_model::storage::{HashRange, ReadError, Scan, Table, Txn, View};

use crate::Engine;
use crate::command::{Row, Territory};
use crate::group::Leadership;

/// Back-pressure sets in above this many held items.
const MAX_HELD: usize = 1 << 16;

/// Applied state under this leader's pending writes. What is read may never commit, and this node may
/// have been deposed, so nothing that rests on it may leave except through [`Leader::hold`].
///
/// All that is written through one handle commits whole or not at all, and in order. Take a new one for
/// each request: its writes must fit in one message between nodes, with 5 MiB to spare.
pub struct Leader<'a, E, T> {
    pub(crate) group: ShardId,
    pub(crate) range: HashRange,
    pub(crate) engine: &'a E,
    pub(crate) leadership: &'a mut Leadership<T>,
    pub(crate) max_pending_bytes: usize,
}

impl<E, T> Leader<'_, E, T> {
    pub fn group(&self) -> ShardId {
        self.group
    }

    pub fn range(&self) -> HashRange {
        self.range
    }

    pub fn term(&self) -> u64 {
        self.leadership.term
    }

    /// The item comes back, in order, as [`Released`](crate::Event::Released) or
    /// [`Dropped`](crate::Event::Dropped).
    pub fn hold(&mut self, item: T) {
        self.leadership.holds.push(item);
    }

    /// Too much is waiting to commit, to be stored, or to be copied. New work must be refused or delayed: nothing else
    /// bounds it.
    pub fn is_congested(&self) -> bool
    where
        E: Engine,
    {
        self.leadership.pending.bytes() >= self.max_pending_bytes
            || self.leadership.holds.len() >= MAX_HELD
            || self.leadership.brake.holds_back()
            || self.engine.is_behind()
    }

    fn write(&mut self, table: Table, key: &[u8], value: Option<&[u8]>) {
        let is_owned = Territory::of(self.group, self.range).contains(table, key);
        assert!(is_owned, "group {} does not own the key {key:?} of {table:?}", self.group);
        self.leadership.pending.write(Row { table, key, value });
    }
}

impl<E: View, T> View for Leader<'_, E, T> {
    fn get(&self, table: Table, key: &[u8]) -> Result<Option<Bytes>, ReadError> {
        self.leadership.pending.get(self.engine, table, key)
    }

    fn scan(&self, scan: Scan<'_>, visit: &mut dyn FnMut(&[u8], &[u8]) -> bool) -> Result<(), ReadError> {
        self.leadership.pending.scan(self.engine, scan, visit)
    }
}

impl<E: View, T> Txn for Leader<'_, E, T> {
    fn put(&mut self, table: Table, key: &[u8], value: &[u8]) {
        self.write(table, key, Some(value));
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.write(table, key, None);
    }
}
