//! The handle through which a core reads and writes a group that this node serves.

use bytes::Bytes;
use tidewell_model::ShardId;
use tidewell_model::storage::{HashRange, Period, ReadError, Scan, Table, Txn, View};

use crate::group::Leadership;
use crate::{Claim, Draft, Engine};

/// A group's own [`Draft`], and its output gate.
///
/// All that is written through one handle commits whole or not at all, and in order. Take a new one for
/// each request: its writes must not exceed [`tidewell_model::limits::EDIT_BYTES`].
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

    /// Whether any item that was held has yet to come back.
    pub fn is_holding(&self) -> bool {
        self.leadership.holds.len() > 0
    }

    /// Says what the rows that are written through this handle assume about the time.
    pub fn assume(&mut self, claim: Claim) {
        self.leadership.assume(claim);
    }

    /// Too much is waiting to commit, to be stored, or to be copied. New work must be refused or delayed: nothing else
    /// bounds it.
    pub fn is_congested(&self) -> bool
    where
        E: Engine,
    {
        self.leadership.is_congested(self.engine, self.max_pending_bytes)
    }

    /// Lets other threads write the group, each with a [`Draft`] of its own for keys of its own, through
    /// [`Replicas::hand_in`](crate::Replicas::hand_in). A handover or split then waits for
    /// [`Replicas::end_delegation`](crate::Replicas::end_delegation).
    pub fn delegate(&mut self) {
        self.leadership.is_delegated = true;
    }

    fn draft(&mut self) -> Draft<'_, E> {
        Draft {
            group: self.group,
            range: self.range,
            applied: self.engine,
            pending: &mut self.leadership.pending,
        }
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
        self.draft().put(table, key, value);
    }

    fn delete(&mut self, table: Table, key: &[u8]) {
        self.draft().delete(table, key);
    }

    fn expire(&mut self, period: Period, range: HashRange) {
        self.draft().expire(period, range);
    }
}
