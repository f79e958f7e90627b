//! How far each outvoted clock was off when most clocks last agreed. While it stays so, it still shows the time.
//!
//! So a cluster with one wrong clock keeps its time when another machine goes down. A suspend or a drift would change what
//! one clock shows by another's monotonic clock, unless both machines had it alike.

use std::collections::BTreeMap;

use tidewell_model::NodeId;
use tidewell_model::cluster::Sighting;
use tidewell_model::time::{Bounds, Origin};

use super::verdict::backs;

#[derive(Default)]
pub(super) struct Offsets {
    proved: Origin,
    by_store: BTreeMap<NodeId, i64>,
}

impl Offsets {
    pub fn of(clocks: &[Sighting], proved: Origin) -> Self {
        let outvoted = clocks.iter().filter(|it| it.clock.is_tight() && !backs(it.clock, proved));
        let by_store = outvoted.map(|it| (it.store, it.clock.nearest_to(proved) - proved)).collect();
        Self { proved, by_store }
    }

    /// For a store that no longer knows its own offset, and so would witness by its wrong clock. True if it had one.
    pub fn forget(&mut self, store: NodeId) -> bool {
        self.by_store.remove(&store).is_some()
    }

    /// `None` if no clock is known to be off.
    pub fn take_from(&self, clocks: &[Sighting]) -> Option<Vec<Sighting>> {
        let correct = |&sighting: &Sighting| {
            let (offset, Bounds { earliest, latest }) = (self.by_store.get(&sighting.store), sighting.clock);
            let clock = offset.map(|it| Bounds { earliest: earliest - it, latest: latest - it });
            clock
                .filter(|&it| backs(it, self.proved))
                .map_or(sighting, |clock| Sighting { clock, ..sighting })
        };
        (!self.by_store.is_empty()).then(|| clocks.iter().map(correct).collect())
    }
}
