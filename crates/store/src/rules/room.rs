//! The limit on what one space stores.
//!
//! An exact size would cost a read for each row that is overwritten. So a space keeps an upper estimate:
//! its last count, and all that it has written since. Only when that passes the limit are its rows counted,
//! and only a count can make it full.

use tidewell_model::storage::{Scan, Table};
use tidewell_model::{ErrorCode, limits, mark};

use super::Edit;
use crate::format::rows::{CHANGES, OUTBOX, SIZE, Size};
use crate::format::usage::is_usage;
use crate::format::{successor, tables_of};
use crate::problem::{Problem, Result, absent_if_malformed};

const TABLES: [Table; 3] = [Table::Data, Table::Queues, Table::History];
const MAX_STEP: u64 = 1 << 20;
/// What visiting a row costs, in bytes.
const COST_OF_A_ROW: usize = 1_000;

/// How far the count of one space has come.
#[derive(Debug, Default)]
pub struct Count {
    /// Those that the space had rows in when the count began.
    tables: Vec<Table>,
    tables_done: usize,
    /// The last key visited in the current table.
    cursor: Option<Vec<u8>>,
    bytes: u64,
    /// The outbox's share of those.
    outbox: u64,
    /// What had been written before the count began.
    written: Option<u64>,
}

impl Edit<'_> {
    fn size(&mut self) -> Result<Size> {
        if self.cache.size.is_none() {
            self.cache.size = Some(absent_if_malformed(self.stored.get(&SIZE, &()))?.unwrap_or_default());
        }
        Ok(self.cache.size.unwrap_or_default())
    }

    fn set_size(&mut self, size: Size) {
        self.put(&SIZE, &(), &size);
        self.cache.size = Some(size);
    }

    pub(super) fn is_full(&mut self) -> Result<bool> {
        let is_full = self.size()?.counted > self.setting.space_bytes && !self.header.is_being_deleted();
        // Rows may have been deleted, or have expired.
        self.needs_count |= is_full;
        Ok(is_full)
    }

    /// Spaces whose outboxes alone are over the limit may be waiting for each other, or one for itself, and no
    /// deletion could end that. So they take letters for as long as their other rows fit.
    pub(super) fn holds_letters_back(&mut self) -> Result<bool> {
        let (Size { counted, outbox, .. }, limit) = (self.size()?, self.setting.space_bytes);
        Ok(self.is_full()? && (outbox <= limit || counted - outbox > limit))
    }

    /// After a restore, the last count says nothing. Events that waited must not fail by it.
    pub(super) fn forget_count(&mut self) -> Result<()> {
        let Size { counted, written, .. } = self.size()?;
        self.set_size(Size { written: counted + written, ..Size::default() });
        self.needs_count = true;
        Ok(())
    }

    /// For a list of spaces, which shows a large one's last count.
    pub(super) fn recount_if_outdated(&mut self) -> Result<()> {
        let Size { counted, written, .. } = self.size()?;
        self.needs_count |= written > counted / 16;
        Ok(())
    }

    /// Comes before all that a client adds to the space.
    pub(super) fn check_room(&mut self) -> Result<()> {
        if self.setting.lacks_disk {
            let message = "the disk of a store that holds the space is nearly full, so it takes no new data";
            return Err(Problem::refused(ErrorCode::Overloaded, message));
        }
        self.take_into_use();
        // A restore may shrink the space, and must not stop half-way.
        if self.header.cold.life.restoring.is_some() || !self.is_full()? {
            return Ok(());
        }
        let limit = self.setting.space_bytes >> 20;
        let message = format!("{} of {limit} MiB", limits::SPACE_IS_FULL);
        Err(Problem::refused(ErrorCode::LimitExceeded, message))
    }

    /// Comes after every rule.
    pub(super) fn note_growth(&mut self) -> Result<()> {
        if self.header.is_erasing() {
            return Ok(());
        }
        let limit = self.setting.space_bytes;
        if !self.taken.is_empty() || self.writes.has_deletions() {
            // Asks for a count, or events that wait would fail although there is room.
            self.is_full()?;
        }
        self.header.unsaved_growth += self.written_bytes() as u64;
        if self.header.unsaved_growth < MAX_STEP.min(limit / 64) {
            return Ok(());
        }
        let size @ Size { counted, written, .. } = self.size()?;
        let written = written + std::mem::take(&mut self.header.unsaved_growth);
        self.set_size(Size { written, ..size });
        // A space that stays just under the limit is not counted all the time.
        self.needs_count |= counted + written > limit && written > limit / 8;
        Ok(())
    }

    /// Visits about `budget` bytes. Returns the count if it is not finished.
    pub fn count(&mut self, mut count: Count, mut budget: usize) -> Result<Option<Count>> {
        if self.header.is_being_deleted() {
            return Ok(None);
        }
        let written = self.size()?.written;
        let written_before = *count.written.get_or_insert(written);
        if count.tables.is_empty() {
            count.tables = TABLES
                .into_iter()
                .chain(self.periods()?.into_iter().flat_map(tables_of).map(Table::Period))
                .collect();
        }
        let (prefix, limit) = (self.stored.prefix.bytes(), self.setting.space_bytes);
        let end = successor(prefix.to_vec());
        while let Some(&table) =
            count.tables.get(count.tables_done).filter(|_| count.bytes - count.outbox <= limit)
        {
            let start = count.cursor.take().map_or(prefix.to_vec(), |key| [&key[..], &[0]].concat());
            self.stored.view.scan(
                Scan { table, start: &start, end: Some(&end), reverse: false },
                &mut |key, row| {
                    let own_key = &key[prefix.len()..];
                    // A change row repeats documents until an executor has seen it, and no user can delete it.
                    let is_change = CHANGES.own_key(table, own_key).is_some();
                    let bytes = if is_change || is_usage(table, own_key) {
                        0
                    } else {
                        (key.len() + row.len()) as u64
                    };
                    count.bytes += bytes;
                    count.outbox += OUTBOX.own_key(table, own_key).map_or(0, |_| bytes);
                    budget = budget.saturating_sub(row.len().max(COST_OF_A_ROW));
                    count.cursor = (budget == 0).then(|| key.to_vec());
                    budget > 0
                },
            )?;
            if count.cursor.is_some() {
                return Ok(Some(count));
            }
            count.tables_done += 1;
        }
        mark!("a space's size has been counted");
        self.set_size(Size {
            counted: count.bytes,
            outbox: count.outbox,
            written: written.saturating_sub(written_before),
        });
        Ok(None)
    }
}
