//! Finding or founding the cluster.
//!
//! A store that finds itself among its seeds, with no saved map, founds a cluster only once every
//! seed has said that it knows of none. So a founder whose disk was lost joins the cluster that the
//! others still know, and never starts a second one.

use rand::Rng;
use tidewell_model::cluster::Role;
use tidewell_model::{Millis, NodeId};

use super::Member;
use crate::genesis;
use crate::protocol::ToMember;

impl Member {
    /// Tells which node listens at one of the seed addresses. It may be this one.
    pub fn seed_found(&mut self, address_index: usize, node: NodeId) {
        self.seeds.insert(address_index, node);
        if !self.has_map() {
            self.send(node, ToMember::Hello);
            self.found_if_all_are_new();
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
            _ if !self.has_map() => ToMember::NoCluster(self.info.clone()),
            Some(other) if !self.is_small() => ToMember::Referral(other.clone()),
            _ => ToMember::News(self.atlas.news_for(0)),
        };
        self.send(newcomer, answer);
    }

    pub(super) fn found_if_all_are_new(&mut self) {
        let me = self.info.id();
        let may_found = !self.has_map()
            && self.info.role == Role::Store
            && self.seeds.len() == self.seed_addresses
            && self.seeds.values().any(|&seed| seed == me);
        let info_of =
            |seed: &NodeId| if *seed == me { Some(&self.info) } else { self.seeds_without_map.get(seed) };
        let Some(seeds) = self.seeds.values().map(info_of).collect::<Option<Vec<_>>>() else { return };
        if may_found {
            let founders: Vec<_> =
                seeds.into_iter().filter(|seed| seed.role == Role::Store).cloned().collect();
            self.learn(genesis::lay_out(&founders).news_for(0));
        }
    }
}
