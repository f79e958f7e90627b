//! Which stores hold copies. One that holds none may be gone for good, so its silence must not stop the timers.

use std::collections::{BTreeMap, BTreeSet};

use tidewell_model::cluster::{CONTROL_GROUP, MapChange};
use tidewell_model::{NodeId, ShardId};

#[derive(Default)]
pub(super) struct Holders {
    groups: BTreeMap<ShardId, Vec<NodeId>>,
    /// Those that were ever named as lost. One may have joined again since.
    pub fenced: BTreeSet<NodeId>,
}

impl Holders {
    pub fn on_map(&mut self, change: &MapChange) {
        if change.replaces_routes {
            self.groups.retain(|&group, _| group == CONTROL_GROUP);
        }
        self.groups.extend(change.routes.iter().map(|route| (route.shard, route.replicas.clone())));
        self.groups.extend(change.control.clone().map(|members| (CONTROL_GROUP, members)));
    }

    /// `None` while the map names no group. A shard that had no survivor keeps its lost members in the map.
    pub fn all(&self) -> Option<BTreeSet<NodeId>> {
        let is_lost = |members: &[NodeId]| members.iter().all(|member| self.fenced.contains(member));
        let groups =
            self.groups.iter().filter(|&(&group, members)| group == CONTROL_GROUP || !is_lost(members));
        let holders = BTreeSet::from_iter(groups.flat_map(|(_, members)| members).copied());
        (!holders.is_empty()).then_some(holders)
    }
}
