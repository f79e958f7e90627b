//! The first map of a cluster. Any node that works it out from the same founders arrives at the same layout.

use std::collections::BTreeSet;

use tidewell_model::cluster::{ClusterId, NodeInfo};
use tidewell_model::routing::Route;
use tidewell_model::storage::HashRange;
use tidewell_model::version::{SIXTH, Version};
use tidewell_model::{NodeId, SpaceHash};

use crate::COPIES;
use crate::atlas::{Atlas, Entry, GENESIS_VERSION};
use crate::planner::LEAST_STORES;

pub(crate) const FEW_SHARDS_PER_STORE: usize = 2;

/// Small shards make each move small. A cluster with fewer than three copies moves nothing, and before version 6 a split ends
/// its shard's leases.
pub(crate) fn shards_per_store(wanted: usize, version: Version, machines: usize) -> usize {
    if version >= SIXTH && machines >= COPIES { wanted } else { FEW_SHARDS_PER_STORE }
}

#[cfg(test)]
pub(crate) fn lay_out(founders: &[NodeInfo], id: Option<ClusterId>) -> Atlas {
    lay_out_with(founders, id, FEW_SHARDS_PER_STORE)
}

pub(crate) fn lay_out_with(founders: &[NodeInfo], id: Option<ClusterId>, shards_per_store: usize) -> Atlas {
    let mut founders = founders.to_vec();
    founders.sort_by(|a, b| a.name.cmp(&b.name));
    founders.dedup();
    let mut atlas = Atlas::default();
    atlas.insert(GENESIS_VERSION, Entry::Control(copies_from(&founders, 0, false)));
    id.into_iter().for_each(|id| atlas.insert(GENESIS_VERSION, Entry::Cluster(id)));
    let count = founders.len() * shards_per_store;
    let teams =
        if shards_per_store > FEW_SHARDS_PER_STORE { teams(&founders) } else { vec![founders.clone()] };
    let seats = Vec::from_iter(teams.iter().flat_map(|team| (0..team.len()).map(move |seat| (team, seat))));
    let first_hash = |index: usize| ((index as u128) << SpaceHash::BITS) / count as u128;
    for index in 0..count {
        // Successive shards of one leader list its followers in opposite orders, to vary who takes over.
        let (team, seat) = seats[index % seats.len()];
        let replicas = copies_from(team, seat, index / seats.len() % 2 == 1);
        let route = Route {
            shard: index as u64 + 1,
            range: HashRange { first: first_hash(index) as u64, last: (first_hash(index + 1) - 1) as u64 },
            generation: 0,
            term: 0,
            leader: replicas.first().copied(),
            replicas,
        };
        atlas.insert(GENESIS_VERSION, Entry::Shard(route));
    }
    for info in founders {
        atlas.insert(GENESIS_VERSION, Entry::Node { info, draining: false });
    }
    atlas
}

/// The first controller finds them in the shards' members, and puts them on the map.
fn teams(founders: &[NodeInfo]) -> Vec<Vec<NodeInfo>> {
    let zones =
        |stores: &[NodeInfo]| BTreeSet::from_iter(stores.iter().map(|it| it.zone.clone())).len().min(COPIES);
    let (mut free, mut teams) = (founders.to_vec(), Vec::new());
    while founders.len() >= LEAST_STORES && free.len() >= COPIES {
        let members = copies_from(&free, 0, false);
        let (team, rest): (Vec<_>, _) = free.iter().cloned().partition(|it| members.contains(&it.id()));
        if team.len() < COPIES || zones(&team) < zones(founders) {
            break;
        }
        teams.push(team);
        free = rest;
    }
    teams.resize(teams.len().max(1), Vec::new());
    let count = teams.len();
    (0..count).cycle().zip(free).for_each(|(team, store)| teams[team].push(store));
    teams
}

/// Says only whom to ask for the real map. Without an id, it founds no group.
pub(crate) fn redraw(seeds: &[NodeInfo]) -> Atlas {
    let mut atlas = Atlas::default();
    atlas.insert(GENESIS_VERSION, Entry::Control(seeds.iter().map(NodeInfo::id).collect()));
    for info in seeds {
        atlas.insert(GENESIS_VERSION, Entry::Node { info: info.clone(), draining: false });
    }
    atlas
}

/// Up to three stores, going round from `start`: never two on a machine, and in new zones first.
fn copies_from(stores: &[NodeInfo], start: usize, backwards: bool) -> Vec<NodeId> {
    let count = stores.len();
    let ring = (0..count).map(|step| &stores[(start + if backwards { count - step } else { step }) % count]);
    let (mut machines, mut zones) = (BTreeSet::new(), BTreeSet::new());
    let mut chosen = Vec::new();
    for needs_new_zone in [true, false] {
        for store in ring.clone() {
            let fits = !(machines.contains(&store.machine) || needs_new_zone && zones.contains(&store.zone));
            if fits && chosen.len() < COPIES {
                machines.insert(&store.machine);
                zones.insert(&store.zone);
                chosen.push(store.id());
            }
        }
    }
    chosen
}
