//! A filter of all the keys that one space has in one period, and filling it from their rows.

use tidewell_model::mark;
use tidewell_model::storage::{Period, ReadError, Scan, View};

use super::filter::{Digest, Filter};
use crate::format::rows::KEYS;
use crate::format::{SpacePrefix, successor};

const ROWS_PER_STEP: usize = 256;

#[derive(Debug, Default)]
pub enum PeriodKeys {
    /// It has every row whose whole key is below `next`.
    Filling {
        filter: Filter,
        next: Vec<u8>,
        reads: usize,
    },
    Whole(Filter),
    /// There was no room, or a row could not be read.
    #[default]
    GivenUp,
}

fn with_row(filter: Filter, key: &[u8], spare: &mut usize) -> Option<Filter> {
    let Some(digest) = key.last_chunk() else { return Some(filter) };
    let filter = filter.with(digest, spare);
    if filter.is_none() {
        mark!("a filter of keys finds no room");
    }
    filter
}

impl PeriodKeys {
    pub fn unread() -> Self {
        Self::Filling { filter: Filter::default(), next: Vec::new(), reads: 0 }
    }

    pub fn bytes(&self) -> usize {
        match self {
            Self::Filling { filter, next, .. } => filter.bytes() + next.len(),
            Self::Whole(filter) => filter.bytes(),
            Self::GivenUp => 0,
        }
    }

    pub fn rules_out(&self, digest: &Digest) -> bool {
        matches!(self, Self::Whole(filter) if !filter.may_hold(digest))
    }

    pub fn add_row(&mut self, key: &[u8], spare: &mut usize) {
        let added = match std::mem::take(self) {
            Self::Whole(filter) => with_row(filter, key, spare).map(Self::Whole),
            Self::Filling { filter, next, reads } if *key < *next => {
                with_row(filter, key, spare).map(|filter| Self::Filling { filter, next, reads })
            }
            other => Some(other),
        };
        *self = added.unwrap_or_default();
    }

    /// Reads some more rows. `view` must have all that has been written.
    pub fn fill(
        &mut self,
        view: &dyn View,
        (prefix, period): (&SpacePrefix, Period),
        spare: &mut usize,
    ) -> Result<(), ReadError> {
        let Self::Filling { filter, next, .. } = self else { return Ok(()) };
        // The first step is short, so that small tables take several too.
        let mut left = if next.is_empty() { ROWS_PER_STEP / 32 } else { ROWS_PER_STEP };
        let (start, end) = (next.as_slice().max(prefix.bytes()).to_vec(), successor(prefix.bytes().to_vec()));
        let (mut filter, mut next) = (Some(std::mem::take(filter)), None);
        *self = Self::GivenUp;
        let scan = Scan { table: KEYS.of(period).table, start: &start, end: Some(&end), reverse: false };
        view.scan(scan, &mut |key, _| {
            if left == 0 {
                next = Some(key.to_vec());
                return false;
            }
            left -= 1;
            filter = filter.take().and_then(|filter| with_row(filter, key, spare));
            filter.is_some()
        })?;
        match (filter, next) {
            (Some(filter), Some(next)) => *self = Self::Filling { filter, next, reads: 0 },
            (Some(filter), None) => {
                mark!("a filter of keys has been filled");
                *self = Self::Whole(filter);
            }
            (None, _) => {}
        }
        Ok(())
    }
}
