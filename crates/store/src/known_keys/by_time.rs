//! Telling that a UUIDv7 key is new by its time, with memory for only the last minute's keys.
//!
//! A space's header has the latest time of any such key. Clients' clocks differ, so many new keys are a little older
//! than that. So a leader stays at the mark that it found, keeps filters of the keys above it, and raises it later.

use std::collections::BTreeMap;

use tidewell_model::storage::Period;
use tidewell_model::{Millis, UnixMs, mark};

use crate::filter::{Digest, Filter};
use crate::format::Header;

/// The keys that were made within this while share a filter.
const SLICE: Millis = 30_000;
/// How far a client's clock may be behind.
const LAG: Millis = 60_000;
const SLICE_BYTES: usize = 160;

/// Each UUIDv7 key in a period beyond `after` was made by `mark`, or is in the filter of its slice.
#[derive(Debug)]
pub struct RecentKeys {
    after: Period,
    mark: UnixMs,
    /// By their last milliseconds.
    slices: BTreeMap<UnixMs, Filter>,
    bytes: usize,
}

fn slice_of(made_at: UnixMs) -> UnixMs {
    made_at.next_multiple_of(SLICE)
}

impl RecentKeys {
    pub fn above_mark_of(header: &Header) -> Self {
        Self {
            after: header.last_unmarked_period(),
            mark: header.key_mark,
            slices: BTreeMap::new(),
            bytes: 0,
        }
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn covers(&self, period: Period, made_at: UnixMs) -> bool {
        period > self.after && made_at > self.mark
    }

    pub fn may_hold(&self, digest: &Digest, made_at: UnixMs) -> bool {
        self.slices.get(&slice_of(made_at)).is_some_and(|filter| filter.may_hold(digest))
    }

    /// `None` if it would grow by more than `spare` bytes.
    pub fn with(mut self, digest: &Digest, made_at: UnixMs, spare: &mut usize) -> Option<Self> {
        if made_at > self.mark {
            let old = self.slices.remove(&slice_of(made_at));
            self.bytes -= old.as_ref().map_or(0, |old| SLICE_BYTES + old.bytes());
            let new = old.unwrap_or_default().with(digest, spare)?;
            self.bytes += SLICE_BYTES + new.bytes();
            self.slices.insert(slice_of(made_at), new);
        }
        Some(self)
    }

    /// A wrong `now` costs only reads or memory. `None` if the header says as much as is left.
    pub fn without_old(mut self, now: UnixMs) -> Option<Self> {
        while let Some(oldest) = self.slices.first_entry().filter(|oldest| oldest.key() + LAG < now) {
            mark!("the mark of a space's keys rises");
            self.mark = self.mark.max(*oldest.key());
            self.bytes -= SLICE_BYTES + oldest.remove().bytes();
        }
        (!self.slices.is_empty()).then_some(self)
    }
}
