//! Faults of the network.

use rand::Rng;
use rand::seq::IndexedRandom;
use tidewell_model::{Millis, NodeId};

use super::{Cure, Injector};
use crate::sim::world::Weather;

pub(super) const MAX_LATENESS: Millis = 3_000;

impl Injector {
    /// From a node to all others, or from all to it.
    pub(super) fn links_of(&self, node: usize, outwards: bool) -> Vec<(NodeId, NodeId)> {
        let (one, all) = (self.machines[node].info.id(), self.machines.iter().map(|other| other.info.id()));
        all.map(|other| if outwards { (one, other) } else { (other, one) }).collect()
    }

    pub(super) fn isolate(&mut self, node: usize) {
        let outwards = self.rng.random();
        self.cut(self.links_of(node, outwards));
    }

    pub(super) fn cut_some_links(&mut self) {
        let mut links: Vec<_> = (0..self.machines.len()).flat_map(|node| self.links_of(node, true)).collect();
        links.retain(|_| self.rng.random_ratio(1, 5));
        self.cut(links);
    }

    /// One way, or both.
    fn cut(&mut self, mut links: Vec<(NodeId, NodeId)>) {
        if self.rng.random() {
            links.extend(links.clone().into_iter().map(|(from, to)| (to, from)));
        }
        tracing::info!(?links, "cut");
        self.world.network().cuts.extend(&links);
        self.cure_later(Cure::Reconnect(links));
    }

    pub(super) fn spoil_weather(&mut self) {
        let mut share = || *[0, 10, 50, 200].choose(&mut self.rng).expect("there are shares");
        let (lost, doubled, late) = (share(), share(), share());
        let max_lateness = self.span().min(MAX_LATENESS);
        self.calm_at = self.world.elapsed() + MAX_LATENESS;
        let echoes = self.rng.random_ratio(1, 3);
        self.world.network().weather = Weather { lost, doubled, late, max_lateness, echoes };
        self.cure_later(Cure::CalmWeather);
    }
}
