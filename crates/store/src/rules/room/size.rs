//! What one space stores.
//!
//! An exact size would cost a read for each row that is overwritten. So a space keeps an upper estimate:
//! its last count, and all that it has written since. Only when that passes the limit are its rows counted,
//! and only a count can make it full.

use tidewell_model::storage::{Scan, Table};
use tidewell_model::{Name, mark};

use super::accounts::Accounts;
use crate::format::rows::{
    ATTEMPTS, CHANGES, DEFERRED_CHANGES, DEFERRED_TRIGGERS, DEFERRED_TURNS, LATE_CANCELS, LOGS, OUTBOX,
    REQUEST_BODIES, REQUEST_KEYS, REQUESTS, SIZE, Size,
};
use crate::format::usage::is_usage;
use crate::format::{successor, tables_of};
use crate::part;
use crate::problem::{Result, absent_if_malformed};
use crate::rules::Edit;

const TABLES: [Table; 3] = [Table::Data, Table::Queues, Table::History];
const MAX_STEP: u64 = 1 << 20;
/// What visiting a row costs, in bytes.
const COST_OF_A_ROW: usize = 1_000;

/// A listing reads so much of each table. It estimates the rest, unless a count has read that.
pub const SAMPLE_BYTES: u64 = 64 << 10;

/// A space may write at least this beyond its limit before it has to wait for a count.
const LEAST_LEAD: u64 = 4 << 20;

/// Why a space is to be counted, the least urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum CountFor {
    Listing,
    /// It is full, or its confined programs' share is, and rows may have been deleted or have expired.
    Room,
    /// It may be over its limit.
    Limit,
}

/// How far the count of one space has come.
#[derive(Debug, Default)]
pub struct Count {
    /// Of those that the space had rows in when the count began, the ones that are left. The current one is last.
    tables: Vec<Table>,
    /// The last key visited in the current table.
    cursor: Option<Vec<u8>>,
    /// What it has found so far, and what had been written before it began.
    pub found: Size,
    accounts: Accounts,
}

impl Count {
    /// `key` is what follows the space's name.
    fn add(&mut self, space: &Name, table: Table, key: &[u8], row: &[u8], bytes: u64) {
        let is_in = |places: &[(Table, u8)]| key.first().is_some_and(|&tag| places.contains(&(table, tag)));
        // No user can delete these, and each kind has a bound of its own.
        if is_in(&[CHANGES.place(), LOGS.place()]) || is_usage(table, key) {
            return;
        }
        self.found.counted += bytes;
        if is_in(&[DEFERRED_CHANGES.place(), DEFERRED_TURNS.place(), DEFERRED_TRIGGERS.place()]) {
            self.found.outbox += bytes;
            self.accounts.deferred += bytes;
        } else if is_in(&[
            OUTBOX.place(),
            REQUESTS.place(),
            REQUEST_BODIES.place(),
            ATTEMPTS.place(),
            REQUEST_KEYS.place(),
            LATE_CANCELS.place(),
        ]) {
            self.found.outbox += bytes;
        }
        self.accounts.charge(space, table, key, row, bytes);
    }
}

impl Edit<'_, part::Quota> {
    pub(super) fn size(&mut self) -> Result<Size> {
        if let Some(size) = self.cache.size {
            return Ok(size);
        }
        let size = absent_if_malformed(self.stored.get(&SIZE, &()))?.unwrap_or_default();
        Ok(*self.cache.size_mut().insert(size))
    }

    /// Without the confined programs' [accounts](super::accounts). They fill at twice the limit beside a full space, and
    /// half of it more is for what is under way. The rest takes the owner's room, which guards the disk.
    pub(super) fn owners_size(&mut self) -> Result<Size> {
        let (size, burden) = (self.size()?, self.burden()?);
        let excused = burden.bytes().min((self.setting.space_bytes / 2).saturating_mul(5));
        let counted = size.counted.saturating_sub(excused);
        // Deferred changes beyond the excuse must not wait for themselves.
        let outbox = size.outbox.saturating_sub(excused.saturating_sub(burden.events)).min(counted);
        Ok(Size { counted, outbox, ..size })
    }

    /// Whether it holds more than its limit, accounts and all.
    pub(in crate::rules) fn is_over_size(&mut self) -> Result<bool> {
        Ok(self.size()?.counted > self.setting.space_bytes)
    }

    pub(super) fn set_size(&mut self, size: Size) {
        let before = self.written_bytes();
        self.put(&SIZE, &(), &size);
        *self.gathered.size_row_bytes_mut() += self.written_bytes() - before;
        *self.cache.size_mut() = Some(size);
    }

    pub(super) fn ask_for_count(&mut self, purpose: CountFor, is_needed: bool) {
        *self.gathered.needs_count_mut() = self.gathered.quota.needs_count.max(is_needed.then_some(purpose));
    }

    pub(in crate::rules) fn is_full(&mut self) -> Result<bool> {
        let is_over = self.is_over_size()? && !self.header.is_being_deleted();
        self.ask_for_count(CountFor::Room, is_over);
        Ok(is_over && self.owners_size()?.counted > self.setting.space_bytes)
    }

    /// Whether the space may be far over its limit, and the count that will tell has yet to end.
    pub(super) fn outruns_its_count(&mut self) -> Result<bool> {
        let (Size { counted, written, .. }, limit) = (self.owners_size()?, self.setting.space_bytes);
        let may_be_far_over = counted + written > limit.saturating_add(LEAST_LEAD.max(limit / 2));
        Ok(self.setting.is_being_counted && counted <= limit && may_be_far_over)
    }

    /// After a restore, the last count says nothing. Events that waited must not fail by it.
    pub(in crate::rules) fn forget_count(&mut self) -> Result<()> {
        let Size { counted, written, .. } = self.size()?;
        self.ask_for_count(CountFor::Limit, true);
        self.store_count(Size { written: counted + written, ..Size::default() }, &mut Accounts::default())
    }

    /// For a list of spaces, which shows a large one's last count.
    pub fn recount_if_outdated(&mut self) -> Result<()> {
        let Size { counted, written, .. } = self.size()?;
        let written = written + self.header.unsaved_growth;
        self.ask_for_count(CountFor::Listing, written > 0 && counted + written > SAMPLE_BYTES);
        Ok(())
    }

    /// Comes after every rule.
    pub(in crate::rules) fn note_growth(&mut self) -> Result<()> {
        if self.header.is_erasing() {
            return Ok(());
        }
        let limit = self.setting.space_bytes;
        if !self.gathered.queue.taken.is_empty() || self.writes.has_deletions() {
            // Asks for a count, or events that wait would fail although there is room.
            self.is_full()?;
            // Else a confined program would be refused by a count from before the owner made room.
            let is_over_share = self.size()?.counted > self.share();
            // Each wave deletes its events.
            let is_worth_it =
                self.gathered.queue.taken.is_empty() || self.gathered.quota.overdraft.refused_share.is_some();
            self.ask_for_count(CountFor::Room, is_over_share && is_worth_it);
        }
        *self.header.unsaved_growth_mut() +=
            (self.written_bytes() - self.gathered.quota.size_row_bytes) as u64;
        if self.header.unsaved_growth < MAX_STEP.min(limit / 64) {
            return Ok(());
        }
        let size @ Size { counted, written, .. } = self.size()?;
        let written = written + std::mem::take(self.header.unsaved_growth_mut());
        self.set_size(Size { written, ..size });
        // A space that stays just under the limit is not counted all the time.
        let purpose = if self.owners_size()?.counted > limit { CountFor::Room } else { CountFor::Limit };
        self.ask_for_count(purpose, counted + written > limit && written > limit / 8);
        Ok(())
    }

    /// Visits about `budget` bytes. Returns the count if it is not finished.
    pub fn count(&mut self, mut count: Count, mut budget: usize) -> Result<Option<Count>> {
        if self.header.is_being_deleted() {
            return Ok(None);
        }
        let (size, limit, prefix) = (self.size()?, self.setting.space_bytes, self.stored.prefix.bytes());
        let written = size.written + self.header.unsaved_growth;
        let had_room = !self.is_short_of_room()?;
        if count.tables.is_empty() {
            // Only a count can make it full again.
            if had_room {
                self.renew_allowance();
            }
            let periods = self.expiry().periods()?.into_iter().flat_map(tables_of).map(Table::Period);
            count.tables = TABLES.into_iter().chain(periods).rev().collect();
            count.found.written = written;
        }
        let end = successor(prefix.to_vec());
        while let Some(&table) = count.tables.last() {
            let start = count.cursor.take().map_or(prefix.to_vec(), |key| [&key[..], &[0]].concat());
            let rest = Scan { table, start: &start, end: Some(&end), reverse: false };
            self.stored.view.scan(rest, &mut |key, row| {
                count.add(
                    self.stored.space,
                    table,
                    &key[prefix.len()..],
                    row,
                    (key.len() + row.len()) as u64,
                );
                budget = budget.saturating_sub(row.len().max(COST_OF_A_ROW));
                count.cursor = (budget == 0).then(|| key.to_vec());
                budget > 0
            })?;
            if count.cursor.is_some() {
                let burden = self.settle(&mut count.accounts)?.0.bytes();
                if had_room && count.found.counted.saturating_sub(burden) > limit {
                    // It is full, whatever the rest holds.
                    self.store_count(Size { written: size.written, ..count.found }, &mut count.accounts)?;
                }
                return Ok(Some(count));
            }
            count.tables.pop();
        }
        mark!("a space's size has been counted");
        (*self.header.unsaved_growth_mut(), *self.cache.risked_bytes_mut()) = (0, 0);
        let written = written.saturating_sub(count.found.written);
        self.store_count(Size { written, ..count.found }, &mut count.accounts).map(|()| None)
    }
}
