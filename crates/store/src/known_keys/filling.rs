//! Reading all of a space's keys into a new filter, a step at a time.

use tidewell_model::storage::{Period, Scan};

use crate::filter::{Digest, Filter};
use crate::format::rows::KEYS;
use crate::format::{Reader, Span, number_in, successor};
use crate::problem::Result;
use crate::rules::Periods;

/// What it costs to begin a scan, counted in rows.
const COST_OF_A_SCAN: usize = 64;
/// The count that follows from so many is mostly right within an eighth.
const SAMPLED_ROWS: usize = 64;

#[derive(Debug)]
pub struct Filling {
    /// It has the keys of all other periods, and all that have been written since it was begun.
    pub filter: Filter,
    /// Newest first.
    unread: Periods,
    /// Where the first of those goes on. It is empty at its start.
    next: Vec<u8>,
}

/// About how many keys the space has in these periods. Digests are evenly spread, so the first few tell.
pub fn count_keys(stored: Reader<'_>, periods: &Periods) -> Result<usize> {
    let mut keys = 0;
    for &period in periods {
        let (mut rows, mut reached) = (0, 0);
        stored.scan(&KEYS.of(period), &Span::all(), |digest, _| {
            (rows, reached) = (rows + 1, number_in(digest).unwrap_or(u64::MAX));
            Ok(rows < SAMPLED_ROWS)
        })?;
        let share = if rows < SAMPLED_ROWS { 1.0 } else { reached as f64 / u64::MAX as f64 };
        keys += (rows as f64 / share) as u32 as usize;
    }
    Ok(keys)
}

impl Filling {
    /// `periods` are all in which the space has rows.
    pub fn new(filter: Filter, periods: Periods) -> Self {
        Self { filter, unread: periods, next: Vec::new() }
    }

    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.filter.bytes()
    }

    pub fn is_done(&self) -> bool {
        self.unread.is_empty()
    }

    pub fn covers(&self, period: Period) -> bool {
        !self.unread.contains(&period)
    }

    pub fn with(mut self: Box<Self>, digest: &Digest, spare: &mut usize) -> Option<Box<Self>> {
        self.filter = std::mem::take(&mut self.filter).with(digest, spare)?;
        Some(self)
    }

    /// Reads up to so many more. `None` if the filter has no room for them.
    pub fn with_rows(
        mut self: Box<Self>,
        stored: Reader<'_>,
        mut rows: usize,
        spare: &mut usize,
    ) -> Result<Option<Box<Self>>> {
        let mut digests = Vec::<Digest>::with_capacity(rows);
        let (first, end) = (stored.prefix.bytes(), successor(stored.prefix.bytes().to_vec()));
        while let Some(&period) = self.unread.first().filter(|_| digests.len() < rows) {
            // The keys of former tenants are among them.
            let (start, table) = (std::mem::take(&mut self.next), KEYS.of(period).table);
            let scan = Scan { table, start: first.max(&start), end: Some(&end), reverse: false };
            stored.view.scan(scan, &mut |key, _| {
                match digests.len() < rows {
                    true => digests.extend(key.last_chunk()),
                    false => self.next = key.to_vec(),
                }
                self.next.is_empty()
            })?;
            if self.next.is_empty() {
                self.unread.remove(0);
                rows = rows.saturating_sub(COST_OF_A_SCAN);
            }
        }
        Ok(digests.iter().try_fold(self, |filling, digest| filling.with(digest, spare)))
    }
}
