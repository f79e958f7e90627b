//! How much of the disk each shard takes.
//!
//! Measuring searches every new file for each table, which takes milliseconds for all shards, and the store's own thread
//! asks several times a second. So it gets the last answer, which the threads that change the files renew.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use tidewell_model::SpaceHash;
use tidewell_model::storage::{HashRange, Table};

use super::Rocks;
use super::keys::row_key;

const KEPT_UNASKED: Duration = Duration::from_secs(60);
/// Compactions renew the answers once they have changed the store's size by this part.
const PRECISION: u64 = 64;

#[derive(Default)]
pub(super) struct Sizes {
    /// With when it was last asked for.
    of_ranges: BTreeMap<(SpaceHash, SpaceHash), (u64, Instant)>,
    /// The sequence and the bytes of the store at the last renewal.
    as_of: (u64, u64),
}

impl Rocks {
    /// Counts what has left the buffers.
    pub fn size(&self, range: HashRange) -> u64 {
        let (sizes, now) = (&mut *self.sizes.lock(), Instant::now());
        let known = sizes.of_ranges.entry((range.first, range.last));
        known.and_modify(|it| it.1 = now).or_insert_with(|| (self.measure(range), now)).0
    }

    /// Only one thread at a time may call it.
    pub(super) fn renew_sizes(&self, store_bytes: u64) {
        let (sequence, mut sizes) = (self.sequence(), self.sizes.lock());
        if sequence == sizes.as_of.0 && store_bytes.abs_diff(sizes.as_of.1) <= store_bytes / PRECISION {
            return;
        }
        sizes.as_of = (sequence, store_bytes);
        sizes.of_ranges.retain(|_, (_, asked_at)| asked_at.elapsed() < KEPT_UNASKED);
        let ranges = Vec::from_iter(sizes.of_ranges.keys().copied());
        drop(sizes);
        for (first, last) in ranges {
            let bytes = self.measure(HashRange { first, last });
            self.sizes.lock().of_ranges.entry((first, last)).and_modify(|it| it.0 = bytes);
        }
    }

    pub(super) fn measure(&self, range: HashRange) -> u64 {
        let end = [range.last.to_be_bytes(), [0xff; 8]].concat();
        let tables = Table::OF_SHARDS.into_iter().chain(self.periods().into_iter().map(Table::Period));
        let spans: Vec<_> =
            tables.map(|table| (row_key(table, &range.first.to_be_bytes()), row_key(table, &end))).collect();
        let ranges: Vec<_> = spans.iter().map(|(start, end)| rocksdb::Range::new(start, end)).collect();
        self.db.get_approximate_sizes(&ranges).into_iter().sum()
    }
}
