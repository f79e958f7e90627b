//! What all stores know of the groups, put together.
//!
//! Snapshots are taken at different moments, but of one history. So the stores' maps are each other's ancestors, and
//! the newest holds all that the others do. Copies may be later still. A controller that has taken both in has a map
//! which no store's disk is ahead of, and nothing of the lost history can then outrank it.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use tidewell_model::cluster::CONTROL_GROUP;
use tidewell_model::routing::Route;
use tidewell_model::storage::HashRange;
use tidewell_model::{NodeId, ShardId, SpaceHash};

use crate::atlas::{Atlas, Delta};
use crate::fence::Fence;
use crate::protocol::Holding;

/// The result of a roll call.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Census {
    /// The newest, whole.
    pub(crate) map: Delta,
    pub(crate) copies: Copies,
    /// Around the stores that it did without. They hold only once a controller has put them in the map.
    pub(crate) fences: BTreeSet<Fence>,
    /// The control group's latest generation, and its members.
    pub control: (u64, Vec<NodeId>),
}

impl Census {
    pub(crate) fn new(map: &Atlas, copies: Copies, fences: BTreeSet<Fence>) -> Self {
        let held = copies.0.get(&CONTROL_GROUP).map(|copy| (copy.generation, copy.replicas.clone()));
        let control = held.unwrap_or_default().max((map.control_generation(), map.control().to_vec()));
        Self { map: map.since(0), copies, fences, control }
    }
}

/// The route of each group's newest copy. Its store stands in for the leader.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Copies(BTreeMap<ShardId, Route>);

impl Copies {
    pub fn hear(&mut self, store: NodeId, holdings: &[Holding]) {
        for Holding { route, .. } in holdings {
            if self.0.get(&route.shard).is_none_or(|known| known.generation < route.generation) {
                self.0.insert(route.shard, Route { term: 0, leader: Some(store), ..route.clone() });
            }
        }
    }

    /// The routes that `map` must take in to be behind no copy, and to give each hash to one shard. A shard of which
    /// there is no copy gets one without a leader.
    pub fn news_for(&self, map: &Atlas) -> Vec<Route> {
        let mut known = BTreeMap::from_iter(map.routes().map(|route| (route.range.first, route.clone())));
        let is_forsaken = map.forsakes();
        for copy in self.0.values().filter(|copy| copy.shard != CONTROL_GROUP && !is_forsaken(copy)) {
            if map.route(copy.shard).is_none_or(|mapped| mapped.generation < copy.generation) {
                known.insert(copy.range.first, copy.clone());
            }
        }
        let lasts = known.keys().skip(1).map(|next| next - 1).chain([SpaceHash::MAX]);
        let mut routes =
            Vec::from_iter(known.values().zip(lasts).flat_map(|(route, last)| fitted(route, last)));
        for route in &mut routes {
            route.replicas.retain(|&node| !map.is_retired(node));
            route.leader = route.leader.filter(|_| self.0.contains_key(&route.shard));
        }
        routes.retain(|route| map.route(route.shard) != Some(route));
        routes
    }
}

/// A split may be known from one side only. This supplies the other, in a generation that it must have reached.
fn fitted(route: &Route, last: SpaceHash) -> Vec<Route> {
    let mut route = route.clone();
    if route.range.last > last {
        (route.range.last, route.generation) = (last, route.generation.max(1) + 1);
    }
    let child = (route.range.last < last).then(|| {
        let first = route.range.last + 1;
        Route { shard: first, range: HashRange { first, last }, generation: 1, term: 0, ..route.clone() }
    });
    [route].into_iter().chain(child).collect()
}
