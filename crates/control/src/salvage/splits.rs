//! Shards whose rows are left only in copies from before a split.
//!
//! The map forgets no shard, so the heir divides its copy as the map has it.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use tidewell_model::cluster::CONTROL_GROUP;
use tidewell_model::routing::Route;
use tidewell_model::{NodeId, ShardId};

use super::{Remedy, Salvage};
use crate::atlas::first_tenant;
use crate::protocol::{Bequest, Holding};

impl Salvage {
    /// The copies of the narrowest range that contains the shard's, the newest first. None is from before it was given up.
    pub(super) fn ancestors(&self, shard: &Route) -> Vec<(NodeId, &Holding)> {
        let all = self.holdings.iter().flat_map(|(&store, all)| all.iter().map(move |copy| (store, copy)));
        let mut copies = Vec::from_iter(all.filter(|(_, Holding { route, .. })| {
            route.shard != CONTROL_GROUP
                && route.range.contains(shard.range.first)
                && route.range.contains(shard.range.last)
                && first_tenant(route) >= first_tenant(shard)
        }));
        copies.sort_by_key(|(store, copy)| (Reverse(copy.route.generation), *store));
        let range = copies.first().map(|(_, copy)| copy.route.range);
        copies.retain(|(_, copy)| Some(copy.route.range) == range);
        copies
    }

    /// The recovering copies from which no shard needs rows, since each of their hashes has a leader.
    pub fn superseded_copies(&self) -> Vec<(NodeId, ShardId)> {
        let all = self.holdings.iter().flat_map(|(&store, all)| all.iter().map(move |copy| (store, copy)));
        let all = all.filter(|(_, copy)| {
            self.acts && self.remedy == Remedy::TakeOver && copy.route.shard != CONTROL_GROUP
        });
        let led =
            Vec::from_iter(all.clone().filter(|(_, copy)| copy.leads).map(|(_, copy)| copy.route.range));
        all.filter(|(_, copy)| copy.is_recovering && copy.route.range.is_covered_by(led.iter().copied()))
            .map(|(store, copy)| (store, copy.route.shard))
            .collect()
    }
}

/// All shards that come from one copy are in one bequest.
pub(super) fn bequeath_part(
    ancestors: &[(NodeId, &Holding)],
    shard: &Route,
    lost: &BTreeSet<NodeId>,
    heirs: &mut Vec<(NodeId, Bequest)>,
) {
    let Some(&(heir, Holding { route: copy, .. })) = ancestors.first() else { return };
    let part = (shard.shard, shard.range);
    match heirs.iter_mut().find(|(store, bequest)| (*store, bequest.group) == (heir, copy.shard)) {
        Some((_, bequest)) => bequest.parts.push(part),
        None => {
            let survivors = ancestors.iter().map(|&(store, _)| store).collect();
            heirs.push((
                heir,
                Bequest {
                    group: copy.shard,
                    generation: copy.generation,
                    survivors,
                    parts: vec![part],
                    running: Vec::new(),
                    lost: lost.iter().copied().collect(),
                },
            ));
        }
    }
}
