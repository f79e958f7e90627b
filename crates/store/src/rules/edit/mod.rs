//! One request's change to one space.
//!
//! An edit collects its rows, and keeps the header as it was. So one that fails leaves nothing behind. It does change the
//! space's cache, which is then dropped.

mod gathered;
mod parts;
mod writes;

use std::marker::PhantomData;
use std::ops::Deref;

use serde::Serialize;
use tidewell_model::era::Era;
use tidewell_model::storage::Table;
use tidewell_model::trace::{Detail, Notes};
use tidewell_model::{ErrorCode, Leadership, Millis, Name, Now, Seq, limits};

use self::gathered::Gathered;
use self::parts::TendsAllRows;
pub use self::writes::Writes;
use super::{Cache, Overdraft, Unwritten};
use crate::admission::{Admission, Finished, Ration};
use crate::format::{Family, Header, KeyPart, Reader, Row};
use crate::known_keys::KnownKeys;
use crate::problem::{Problem, Result};
use crate::{Counters, Executors, Keyring, part};

pub const MAX_WRITTEN_BYTES: usize = 32 << 20;

/// What an edit needs to know of the world outside its space.
pub struct Setting<'a> {
    pub now: Now,
    /// The shard's age clock: see the `periods` module.
    pub age: Millis,
    /// No row may be written in a later format.
    pub version: tidewell_model::version::Version,
    pub leadership: Leadership,
    /// No former leader has made a later stamp that was too early.
    pub led_since: tidewell_model::UnixMs,
    pub early_stamps: &'a crate::format::early_stamps::EarlyStamps,
    pub era: Era,
    /// When the cluster was restored from a backup, or 0.
    pub restored_at: tidewell_model::UnixMs,
    /// When its shard was given up, or 0.
    pub given_up_at: tidewell_model::UnixMs,
    pub retention: Millis,
    /// The most that one space may cache.
    pub cache_bytes: usize,
    /// New events are refused once this many are pending, times their request's advantage.
    pub backlog_bound: Option<f32>,
    pub admission: &'a Admission,
    pub wave_bytes: usize,
    pub trigger_bytes: usize,
    pub backlog_events: u64,
    pub space_bytes: u64,
    /// The disk of one of the shard's copies is nearly full.
    pub lacks_disk: bool,
    /// What those disks can take now.
    pub ration: Ration,
    /// A count that may find the space full is under way.
    pub is_being_counted: bool,
    /// Its last count has not failed.
    pub can_be_counted: bool,
    pub keyring: &'a Keyring,
    pub rollouts: &'a tidewell_model::release::Rollouts,
    pub executors: &'a Executors,
    pub is_watched: bool,
    /// A change feed covers the space.
    pub is_logged: bool,
    /// A restore, or a commit that skips triggers, waits for its followed values to catch up.
    pub skipping_is_next: bool,
    /// [`crate::Config::own_sends`].
    pub own_sends: usize,
    /// Whether the outbox may have undelivered rows for the space itself.
    pub may_have_own_rows: &'a dyn Fn() -> bool,
    pub overdraft: Overdraft,
    /// For a request that an operator cancels.
    pub search: Option<super::Search>,
    pub detail: Detail,
}

/// An edit as the [part](crate::part) `P` holds it. `parts` says what that may change, and whom it may call.
#[repr(C)]
pub struct Edit<'a, P = part::Leader> {
    pub(super) setting: &'a Setting<'a>,
    /// The space as it was before this edit.
    pub stored: Reader<'a>,
    pub(super) before: &'a Header,
    pub(super) unwritten: &'a Unwritten,
    pub header: Lent<&'a mut Header, P>,
    pub(super) cache: Lent<&'a mut Cache, P>,
    pub(super) known_keys: Lent<&'a mut KnownKeys, P>,
    pub gathered: Lent<&'a mut Gathered, P>,
    pub(super) writes: Lent<&'a mut Writes, P>,
    /// Any part may add to these three.
    pub(super) counters: &'a mut Counters,
    pub(super) runs: &'a mut Finished,
    pub(super) notes: &'a mut Notes,
}

/// What an edit leaves for its shard to pass on. A shard uses the same one for all, so that most allocate nothing.
#[derive(Debug, Default)]
pub struct Yield {
    /// Without the header's hot row and the new events' rows, which wait until the space's edit is closed.
    pub writes: Writes,
    pub gathered: Gathered,
    pub counters: Counters,
    pub runs: Finished,
    pub notes: Notes,
}

impl Yield {
    pub fn clear(&mut self) {
        self.writes.clear();
        self.gathered.clear();
        self.notes.clear();
        (self.counters, self.runs) = Default::default();
    }

    /// With the new events.
    pub fn bytes(&self) -> usize {
        self.writes.bytes() + self.gathered.queue.accepted_bytes
    }
}

/// What an edit is given of its space.
pub struct Subject<'a> {
    pub stored: Reader<'a>,
    pub before: &'a Header,
    /// It starts as a copy of `before`.
    pub header: &'a mut Header,
    pub unwritten: &'a Unwritten,
    pub cache: &'a mut Cache,
    pub known_keys: &'a mut KnownKeys,
}

impl<'a> Edit<'a> {
    /// `yields` must be clear.
    #[inline]
    pub fn new(setting: &'a Setting<'a>, subject: Subject<'a>, yields: &'a mut Yield) -> Self {
        let Subject { stored, before, header, unwritten, cache, known_keys } = subject;
        let Yield { writes, gathered, counters, runs, notes } = yields;
        gathered.quota.overdraft = setting.overdraft;
        Self {
            setting,
            stored,
            before,
            unwritten,
            header: Lent::new(header),
            cache: Lent::new(cache),
            known_keys: Lent::new(known_keys),
            gathered: Lent::new(gathered),
            writes: Lent::new(writes),
            counters,
            runs,
            notes,
        }
    }

    pub fn apply<T>(&mut self, rule: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        self.lease().enter_leadership()?;
        let value = rule(self)?;
        self.outbox().flush_outbox()?;
        // Nobody else hears of a chore's refusal.
        self.check_size(limits::EDIT_BYTES)
            .inspect_err(|_| tracing::warn!(space = %self.space(), "an edit is too large, and is refused"))?;
        self.quota().check_what_is_written()?;
        self.quota().note_growth().map(|()| value)
    }

    /// Completes the edit, and says whether it has changed anything. Work gets a holder here, in the write that brings it.
    pub fn finish(&mut self) -> bool {
        if self.needs_holder() {
            self.lease().ensure_holder();
        }
        self.keys().note_written_keys();
        let has_changed = self.has_changes();
        if has_changed {
            self.header.0.age = self.setting.age;
            self.timers().record_time_check();
            let key = self.stored.prefix.bytes();
            self.header.0.store(self.before, |tag, row| {
                self.writes.0.push_encoded(Table::Spaces, [key, &[tag]], &row.unwrap_or_default());
            });
        }
        has_changed
    }

    pub fn has_changes(&self) -> bool {
        !self.writes.is_empty() || **self.header != *self.before
    }

    /// Gives the edit up, and forgets whatever it may have put into the cache.
    pub fn abort(&mut self, problem: &Problem) {
        *self.header.0 = self.before.clone();
        if self.written_bytes() > 0
            || !self.gathered.0.queue.taken.is_empty()
            || !matches!(problem, Problem::Refused(_))
        {
            self.cache.clear();
        }
    }
}

/// What all parts may do.
impl<'a, P> Edit<'a, P> {
    pub(super) fn space(&self) -> &'a Name {
        self.stored.space
    }

    pub(super) fn next_seq(&mut self) -> Seq {
        self.enter::<part::Life>().enter_era();
        self.header.0.seq += 1;
        tidewell_model::mark::show_seq(self.space(), self.header.seq, &self.setting.now);
        self.header.seq
    }

    pub(super) fn take_into_use(&mut self) {
        if !self.header.cold.life.is_in_use {
            (self.header.0.cold.life.is_in_use, self.header.0.cold.life.vacant_until) =
                (true, self.before.seq);
        }
    }

    pub(super) fn has_raised_seq(&self) -> bool {
        self.header.seq > self.before.seq
    }

    /// Reads a row as this edit has left it so far.
    pub(super) fn get<K: KeyPart, R: Row, O>(
        &mut self,
        family: &Family<K, R, O>,
        key: &K,
    ) -> Result<Option<R>> {
        match self.writes.0.last(family.table, self.stored.prefix.key(family.tag, key)) {
            Some(row) => row.map(|bytes| family.decode(bytes)).transpose(),
            None => self.stored.get(family, key),
        }
    }

    pub(super) fn put<K: KeyPart, R: Serialize>(&mut self, family: &Family<K, R, P>, key: &K, row: &R) {
        self.write(family, key, Some(row));
    }

    /// Puts a row under a key that has never had one.
    pub(super) fn insert<K: KeyPart, R: Serialize>(&mut self, family: &Family<K, R, P>, key: &K, row: &R) {
        self.put(family, key, row);
        self.writes.0.mark_last_as_new();
    }

    pub(super) fn delete<K: KeyPart, R>(&mut self, family: &Family<K, R, P>, key: &K) {
        self.write(family, key, None::<&()>);
    }

    /// Deletes a row by the key that a scan gave.
    pub(super) fn delete_scanned<K, R>(&mut self, family: &Family<K, R, P>, key: &[u8]) {
        self.write(family, &key, None::<&()>);
    }

    pub(super) fn written_bytes(&self) -> usize {
        self.writes.bytes() + self.gathered.0.queue.accepted_bytes
    }

    /// Whether the edit has outgrown what it may add to a log entry.
    pub(super) fn check_size(&self, limit: usize) -> Result<()> {
        if self.written_bytes() + self.gathered.0.outbox.outgoing_bytes <= limit {
            return Ok(());
        }
        let message = format!("the request writes more than the limit of {} MiB", limit >> 20);
        Err(Problem::refused(ErrorCode::LimitExceeded, message))
    }

    pub(super) fn write<K, R>(
        &mut self,
        family: &Family<K, R, P>,
        key: &impl KeyPart,
        row: Option<&impl Serialize>,
    ) {
        self.write_any(family, key, row);
    }

    fn write_any<K, R, O>(
        &mut self,
        family: &Family<K, R, O>,
        key: &impl KeyPart,
        row: Option<&impl Serialize>,
    ) {
        #[cfg(feature = "next")]
        if let Some(row) = row.and_then(|row| crate::format::next::encode(self.setting.version, family, row))
        {
            return self.writes.0.push_encoded(
                family.table,
                [&self.stored.prefix.key(family.tag, key), &[]],
                &row,
            );
        }
        let row = row.map(|row| (self.setting.version, row));
        self.writes.0.push(family.table, |text| self.stored.prefix.write_key(family.tag, key, text), row);
    }
}

/// These take the keys that a scan gave.
impl<P: TendsAllRows> Edit<'_, P> {
    pub(super) fn put_foreign<K, R: Serialize, O>(&mut self, family: &Family<K, R, O>, key: &[u8], row: &R) {
        self.write_any(family, &key, Some(row));
    }

    pub(super) fn delete_foreign<K, R, O>(&mut self, family: &Family<K, R, O>, key: &[u8]) {
        self.write_any(family, &key, None::<&()>);
    }

    /// `key` begins with its family's tag. An empty row deletes.
    pub(super) fn write_encoded(&mut self, table: Table, key: &[u8], row: &[u8]) {
        self.writes.0.push_encoded(table, [self.stored.prefix.bytes(), key], row);
    }
}

/// A state that all may read. The part `P` changes its own share through the methods that `parts` gives it.
#[repr(transparent)]
pub struct Lent<T, P>(T, PhantomData<P>);

impl<T, P> Lent<T, P> {
    fn new(state: T) -> Self {
        Self(state, PhantomData)
    }
}

impl<T, P> Deref for Lent<T, P> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}
