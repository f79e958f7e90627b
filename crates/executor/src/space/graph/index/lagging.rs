//! The indexes that are more than a wave behind. Until they have caught up, each wave tells the store how many documents
//! clients may write under them.

use std::collections::BTreeSet;

use tidewell_model::Millis;
use tidewell_model::wave::IndexLag;

use crate::cache::{Cache, CellIx};
use crate::space::Graph;

/// Clients may write one document for each so many that an index has taken in.
const INDEXED_PER_WRITE: usize = 2;
/// Indexes that make no headway for this long, as in an outage, hold up no write.
const PATIENCE: Millis = 2_000;

#[derive(Default)]
pub struct Lagging {
    pub(super) indexes: BTreeSet<CellIx>,
    /// The documents that indexes have taken in since the last wave.
    pub(super) indexed: usize,
    moved_at: Option<Millis>,
}

impl Graph {
    /// For the wave that is being cut.
    pub fn index_lag(&mut self, cache: &Cache, now: Millis) -> Option<IndexLag> {
        let indexed = std::mem::take(&mut self.lagging.indexed);
        let moved_at = self.lagging.moved_at.take().filter(|_| indexed == 0).unwrap_or(now);
        if now >= moved_at + PATIENCE {
            self.lagging.indexes.clear();
        }
        let allowance = indexed.checked_div(INDEXED_PER_WRITE * self.lagging.indexes.len())?;
        self.lagging.moved_at = Some(moved_at);
        let ranges = self.lagging.indexes.iter().filter_map(|ix| cache[*ix].indexed_range());
        Some(IndexLag { prefixes: ranges.map(|range| range.prefix.clone()).collect(), allowance })
    }
}
