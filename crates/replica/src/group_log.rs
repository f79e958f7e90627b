//! One group's part of the log: the newest entries in memory, and older ones read from the disk.
//!
//! Only entries that are applied and synced leave memory. Those are never overwritten, so a read from the disk
//! cannot race a write that is on its way there.

use std::cell::Cell;
use std::collections::VecDeque;
use std::sync::Arc;

use raft::{GetEntriesContext, RaftState, StorageError, eraftpb};
use serde::{Deserialize, Serialize};
use tidewell_model::ShardId;
use tidewell_model::storage::ReadError;

use crate::command::Reshape;
use crate::layout::{Layout, Position};
use crate::{AppliedLog, Entry, Log};

/// A copy that returns is sent a whole window of these for each group at once, and all commits wait while they are read.
const APPEND_FROM_DISK: usize = 48 << 10;

/// Kept in the log beside a group's entries, and rewritten in every batch that changes them.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogState {
    pub term: u64,
    pub vote: u64,
    pub commit: u64,
    /// The entries up to here have been cut.
    pub base: Position,
    /// This copy started with nothing and has not recovered since.
    pub lost: bool,
}

/// Consecutive entries, and the position before them.
pub(crate) struct Run {
    pub prev: Position,
    pub entries: Vec<Entry>,
}

/// Entries that have left memory, for any thread to read.
pub(crate) struct StoredEntries {
    /// The log as it was, without its cache.
    log: GroupLog,
    after: u64,
    max_bytes: usize,
}

impl StoredEntries {
    pub fn read(&self) -> Result<Run, ReadError> {
        let Self { log, after, max_bytes } = self;
        let prev = log.read(*after, after + 1, 0)?[0].position();
        Ok(Run { prev, entries: log.read(after + 1, log.before_cache.index + 1, *max_bytes)? })
    }
}

#[derive(Clone)]
pub(crate) struct GroupLog {
    group: ShardId,
    disk: Arc<dyn Log>,
    base: Position,
    /// The entries up to here are not offered to anyone, because reading one has failed.
    unreadable: Cell<Position>,
    before_cache: Position,
    cache: VecDeque<Entry>,
    /// As unpacked, since they also bound how far applying may fall behind.
    cache_bytes: usize,
}

impl GroupLog {
    pub fn empty(group: ShardId, disk: Arc<dyn Log>, base: Position) -> Self {
        let (unreadable, cache) = Default::default();
        Self { group, disk, base, unreadable, before_cache: base, cache, cache_bytes: 0 }
    }

    /// Reads the entries after `applied`. `None` if the stored log does not pass through `applied`.
    pub fn load(
        group: ShardId,
        disk: Arc<dyn Log>,
        base: Position,
        applied: Position,
        last_index: u64,
    ) -> Result<Option<Self>, ReadError> {
        let mut log = Self { before_cache: applied, ..Self::empty(group, disk, base) };
        let is_stored = base.index < applied.index && applied.index <= last_index;
        // Entries that were cut may come back, and the next would not follow on from them.
        if (1..base.index).contains(&last_index) {
            return Ok(None);
        }
        if applied != base
            && !(is_stored && log.read(applied.index, applied.index + 1, 0)?[0].term == applied.term)
        {
            return Ok(None);
        }
        while log.last().index < last_index {
            let entries = log.read(log.last().index + 1, last_index + 1, 1 << 20)?;
            log.append(&entries);
        }
        Ok(Some(log))
    }

    /// All of it must be synced.
    pub fn reloaded(&self, applied: Position) -> Result<Option<Self>, ReadError> {
        Self::load(self.group, self.disk.clone(), self.base, applied, self.last().index)
    }

    pub fn emptied(&self, base: Position) -> Self {
        Self::empty(self.group, self.disk.clone(), base)
    }

    pub fn cache_bytes(&self) -> usize {
        self.cache_bytes
    }

    pub fn base(&self) -> Position {
        self.base
    }

    /// The entries after this one can be had.
    pub fn oldest(&self) -> Position {
        self.base.max(self.unreadable.get())
    }

    pub fn last(&self) -> Position {
        self.cache.back().map_or(self.before_cache, Entry::position)
    }

    pub fn position(&self, index: u64) -> Option<Position> {
        match [self.before_cache, self.oldest()].into_iter().find(|known| known.index == index) {
            None if index > self.before_cache.index => {
                self.cached_after(index - 1).next().map(Entry::position)
            }
            None => self.entries(index, index + 1, 0)?.first().map(Entry::position),
            known => known,
        }
    }

    pub fn holds(&self, position: Position) -> bool {
        self.position(position.index) == Some(position)
    }

    /// The entries after `index`, which must not be below the applied one.
    pub fn cached_after(&self, index: u64) -> impl Iterator<Item = &Entry> {
        let skipped = (index - self.before_cache.index).min(self.cache.len() as u64);
        self.cache.range(skipped as usize..)
    }

    /// The layouts that the entries after `index` propose, with each entry's index.
    pub fn layouts_after(&self, index: u64) -> impl Iterator<Item = (u64, Layout)> {
        self.cached_after(index).filter_map(|entry| Some((entry.index, Reshape::decode(&entry.data)?.layout)))
    }

    /// A prefix of `start..end` that stops once it has `max_bytes`. `None` if `start` cannot be had.
    pub fn entries(&self, start: u64, end: u64, max_bytes: usize) -> Option<Vec<Entry>> {
        if start > self.before_cache.index {
            let mut bytes = 0;
            let fits = |entry: &&Entry| {
                let has_room = bytes == 0 || bytes < max_bytes;
                bytes += entry.data.len();
                entry.index < end && has_room
            };
            return Some(self.cached_after(start - 1).take_while(fits).cloned().collect());
        }
        if start <= self.oldest().index {
            return None;
        }
        let entries = self.read(start, end.min(self.before_cache.index + 1), max_bytes);
        let give_up = |error: &ReadError| {
            tracing::warn!(group = self.group, %error, "lagging copies will need a snapshot");
            self.unreadable.set(self.before_cache);
        };
        entries.inspect_err(give_up).ok()
    }

    pub fn run_after(&self, after: u64, max_bytes: usize) -> Option<Run> {
        let prev = self.position(after)?;
        Some(Run { prev, entries: self.entries(after + 1, self.last().index + 1, max_bytes)? })
    }

    /// `None` unless [`GroupLog::run_after`] would find all that it needs on the disk.
    pub fn stored_after(&self, after: u64, max_bytes: usize) -> Option<StoredEntries> {
        let is_stored = self.oldest().index < after && after < self.before_cache.index;
        let log = || Self { before_cache: self.before_cache, ..self.emptied(self.base) };
        is_stored.then(|| StoredEntries { log: log(), after, max_bytes })
    }

    pub fn applied(&self, applied: u64, layout: &Layout) -> AppliedLog {
        let newest = self.cache.iter().take_while(|entry| entry.index <= applied);
        AppliedLog {
            group: self.group,
            copies: layout.nodes().collect(),
            disk: self.disk.clone(),
            stored: (self.oldest().index, self.before_cache.index),
            newest: newest.map(|entry| entry.data.clone()).collect(),
        }
    }

    /// Whether the log has been neither cut nor begun anew since, so that nothing can have replaced them.
    pub fn still_holds(&self, stored: &StoredEntries) -> bool {
        self.base == stored.log.base && self.before_cache >= stored.log.before_cache
    }

    fn read(&self, start: u64, end: u64, max_bytes: usize) -> Result<Vec<Entry>, ReadError> {
        let entries = self.disk.entries(self.group, start, end, max_bytes)?;
        if entries.is_empty() || !entries.iter().zip(start..).all(|(entry, index)| entry.index == index) {
            return Err(ReadError(format!("the log of group {} has a gap after {start}", self.group)));
        }
        Ok(entries)
    }

    pub fn drop_from(&mut self, index: u64) {
        while let Some(dropped) = self.cache.pop_back_if(|entry| entry.index >= index) {
            self.cache_bytes -= dropped.unpacked_bytes();
        }
    }

    pub fn append(&mut self, entries: &[Entry]) {
        self.drop_from(entries[0].index);
        self.cache_bytes += entries.iter().map(Entry::unpacked_bytes).sum::<usize>();
        self.cache.extend(entries.iter().cloned());
    }

    /// Drops applied entries from memory: those up to `sent`, and more while over `max_bytes`.
    pub fn evict(&mut self, applied: u64, sent: u64, max_bytes: usize) {
        while let Some(entry) = self.cache.pop_front_if(|entry| {
            entry.index <= applied && (entry.index <= sent || self.cache_bytes > max_bytes)
        }) {
            self.cache_bytes -= entry.unpacked_bytes();
            self.before_cache = entry.position();
        }
    }

    pub fn cut(&mut self, base: Position) {
        self.evict(base.index, base.index, 0);
        self.base = base;
    }
}

impl raft::Storage for GroupLog {
    /// The group sets the term, vote and members itself.
    fn initial_state(&self) -> raft::Result<RaftState> {
        Ok(RaftState::default())
    }

    fn entries(
        &self,
        start: u64,
        end: u64,
        max_bytes: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        let max_bytes = max_bytes.into().map_or(usize::MAX, |bytes| bytes as usize);
        let max_bytes =
            if start > self.before_cache.index { max_bytes } else { max_bytes.min(APPEND_FROM_DISK) };
        let entries = self.entries(start, end, max_bytes).ok_or(StorageError::Compacted)?;
        Ok(entries.into_iter().map(Entry::into_raft).collect())
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        Ok(self.position(index).ok_or(StorageError::Compacted)?.term)
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.base.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.last().index)
    }

    /// Leaders push no snapshots. A copy that needs one pulls it while it recovers.
    fn snapshot(&self, _: u64, _: u64) -> raft::Result<eraftpb::Snapshot> {
        Err(StorageError::SnapshotTemporarilyUnavailable.into())
    }
}
