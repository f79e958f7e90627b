//! Splits of the shard that is in use, with a fault at one of their steps.

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewell_model::cluster::CONTROL_GROUP;

use super::{Cure, Injector};
use crate::sim::world::trap::Trap;

const STEPS: [&str; 4] = [
    "a leader stops serving for a split",
    "every lane has handed in its last proposal",
    "a split is applied",
    "the lower half of a split keeps its leadership",
];

impl Injector {
    /// Every copy gets the order, so a next leader makes the same split.
    pub(super) fn split(&mut self) {
        let Some(hot) = self.world.network().audit.hotspot.clone() else { return };
        let copies = self.copies().into_iter().filter(|store| store.node == hot.leader);
        let mut routes = copies.flat_map(|store| store.groups).filter_map(|copy| copy.route);
        let hash = hot.space.space_hash();
        let Some(route) = routes.find(|it| it.shard != CONTROL_GROUP && it.range.contains(hash)) else {
            return;
        };
        let at = self.rng.random_range(route.range.first..=route.range.last);
        for &copy in &route.replicas {
            self.world.send(copy, copy, tidewell_control::order_to_split(route.shard, at));
        }
        let leader = self.index_of(hot.leader);
        match self.rng.random_range(0..8) {
            0..4 => self.world.network().trap = STEPS.choose(&mut self.rng).map(|step| Trap::at_mark(step)),
            4 => self.isolate(leader),
            5 => {
                self.machines[leader].conditions().stalls_at_a_split = true;
                self.cure_later(Cure::Unstall(leader));
            }
            _ => {}
        }
    }
}
