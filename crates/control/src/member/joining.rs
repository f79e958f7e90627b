//! Finding the cluster.

use rand::Rng;
use tidewell_model::{Millis, NodeId};

use super::Member;
use crate::protocol::{ToMember, Unmapped};

impl Member {
    /// Tells which node listens at one of the seed addresses. It may be this one.
    pub fn seed_found(&mut self, address_index: usize, node: NodeId) {
        self.seeds.insert(address_index, node);
        if !self.has_map() {
            self.send(node, ToMember::Hello);
        }
    }

    /// A node has sent something other than a greeting. It knows the cluster, even if the seeds are down.
    pub fn contacted_by(&mut self, now: Millis, node: NodeId) {
        if !self.has_map() && now >= self.fetch_at {
            self.fetch(now, node);
        }
    }

    pub(super) fn greet_seeds(&mut self) {
        for seed in self.seeds.values().copied().collect::<Vec<_>>() {
            self.send(seed, ToMember::Hello);
        }
    }

    pub(super) fn welcome(&mut self, newcomer: NodeId) {
        let others = self.atlas.nodes_from(NodeId(self.rng.random())).chain(self.atlas.nodes());
        let answer = match others.map(|(info, _)| info).find(|info| info.id() != newcomer) {
            _ if !self.has_map() => ToMember::NoCluster(Unmapped {
                info: self.info.clone(),
                seeds: self.all_seeds(),
                holds_copies: self.holds_copies,
            }),
            Some(other) if !self.is_small() => ToMember::Referral(other.clone()),
            _ => ToMember::News(self.atlas.news_for(0)),
        };
        self.send(newcomer, answer);
    }
}
