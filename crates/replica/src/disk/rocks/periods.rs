//! Which periods have rows, and dropping their files.
//!
//! Their list is a row of each file that adds to one. Finding the periods by their rows would fail at a damaged block.

use std::collections::BTreeSet;

use rocksdb::{DB, ReadOptions};
use tidewell_model::storage::{Period, Table};

use super::Rocks;
use super::keys::{PERIOD_LIST, bounded, end_key, row_key};

pub fn read_list(db: &DB) -> Result<BTreeSet<Period>, rocksdb::Error> {
    let list = db.get([PERIOD_LIST])?.unwrap_or_default();
    Ok(list.as_chunks().0.iter().copied().map(Period).collect())
}

impl Rocks {
    /// At least those that have a row.
    pub fn periods(&self) -> BTreeSet<Period> {
        self.periods.lock().clone()
    }

    /// Must come before a write to these periods. Forgets the others that have no row left, and get none from an import.
    pub fn admit(&self, written: impl Iterator<Item = Period>) {
        let _no_import = self.expected.adding.lock();
        let (written, mut periods) =
            (BTreeSet::from_iter(written.chain(self.expected.periods())), self.periods());
        periods.retain(|period| {
            written.contains(period) || self.may_have_rows(Table::Period(*period), &[], None)
        });
        periods.extend(written);
        *self.periods.lock() = periods;
    }

    pub fn may_have_rows(&self, table: Table, start: &[u8], end: Option<&[u8]>) -> bool {
        let options = bounded(ReadOptions::default(), &row_key(table, start), &end_key(table, end));
        let mut rows = self.db.raw_iterator_opt(options);
        rows.seek_to_first();
        rows.valid() || rows.status().is_err()
    }

    pub(super) fn encode_periods(&self) -> Vec<u8> {
        self.periods.lock().iter().flat_map(|period| period.0).collect()
    }

    /// Unlinks the files that lie wholly in an expired range, unread. The range's tombstone covers the few others.
    pub(super) fn drop_files(
        &self,
        period: Period,
        start: &[u8],
        end: Option<&[u8]>,
    ) -> Result<(), rocksdb::Error> {
        let table = Table::Period(period);
        self.unlink_files(&row_key(table, start), &end_key(table, end))
    }
}
