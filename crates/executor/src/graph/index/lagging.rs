//! The indexes that are more than a wave behind. Until they have caught up, each wave tells the store how many documents
//! clients may write under them. No write waits for a confined program's.

use std::collections::BTreeSet;

use tidewell_model::Millis;
use tidewell_model::wave::IndexLag;

use crate::cache::{Cache, CellIx};
use crate::graph::Graph;
use crate::rare::has_a_blank;
use crate::view::View;

/// Clients may write one document for each so many that an index has taken in.
const INDEXED_PER_WRITE: usize = 2;
/// A commit with too many notes starts scans again, and each time writers are slowed by this much more. So a scan ends at last.
const SLOWDOWN_PER_RESTART: usize = 4;
const MOST_RESTARTS: u32 = 8;
/// Indexes that make no headway for this long, as in an outage, hold up no write.
const PATIENCE: Millis = 2_000;

#[derive(Default)]
pub struct Lagging {
    pub(super) indexes: BTreeSet<CellIx>,
    /// The documents that indexes have taken in since the last wave.
    pub(super) indexed: usize,
    /// Those of earlier waves that were too few to earn a write.
    remainder: usize,
    pub(super) has_restarted_scans: bool,
    restarts: u32,
    moved_at: Option<Millis>,
}

has_a_blank!(Lagging);

impl Graph {
    /// For the wave that is being cut.
    pub fn index_lag(&mut self, cache: &Cache, now: Millis) -> Option<IndexLag> {
        let indexed = std::mem::take(&mut self.lagging.used_mut()?.indexed);
        let moved_at = self.lagging.moved_at.take().filter(|_| indexed == 0).unwrap_or(now);
        if now >= moved_at + PATIENCE || self.lagging.indexes.is_empty() {
            self.lagging = Default::default();
            return None;
        }
        let lagging = &mut *self.lagging;
        lagging.restarts =
            MOST_RESTARTS.min(lagging.restarts + u32::from(std::mem::take(&mut lagging.has_restarted_scans)));
        let price = INDEXED_PER_WRITE * lagging.indexes.len() * SLOWDOWN_PER_RESTART.pow(lagging.restarts);
        let earned = indexed + lagging.remainder;
        let allowance = earned / price;
        (lagging.remainder, lagging.moved_at) = (earned % price, Some(moved_at));
        let ranges = self.lagging.indexes.iter().filter_map(|ix| cache[*ix].indexed_range());
        let prefixes = BTreeSet::from_iter(ranges.map(|range| range.prefix.clone()));
        Some(IndexLag { prefixes: prefixes.into_iter().collect(), allowance })
    }

    /// Comes before [`Graph::index_lag`].
    pub fn forget_confined_lags(&mut self, view: &View) {
        self.lagging.if_used(|it| it.indexes.retain(|ix| !view.is_confined(&view.names_of(*ix).0)));
    }
}

#[cfg(test)]
mod tests {
    use tidewell_model::DocId;

    use super::*;

    #[test]
    fn indexes_that_take_in_one_document_for_each_wave_still_let_writes_through() {
        let (mut graph, mut cache) = (Graph::default(), Cache::default());
        graph.lagging.indexes.extend(["a", "b", "c", "d"].map(|id| cache.intern(&DocId::new(id).unwrap())));
        let wave = |now| {
            graph.lagging.indexed = 1;
            graph.index_lag(&cache, now).unwrap().allowance
        };
        assert_eq!((0..80).map(wave).sum::<usize>(), 10);
    }
}
