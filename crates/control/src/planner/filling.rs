//! The stores that have had under half of their share of copies, and have yet to get it. Most are new.
//!
//! They take copies although their machines are no less busy than the mean, which one that shares the others' cores never is.
//! A relief ends that, since it would otherwise be undone.

use std::collections::BTreeSet;

use tidewell_model::NodeId;

use super::fleet::Fleet;

#[derive(Clone, Debug, Default)]
pub(super) struct Filling {
    short: BTreeSet<NodeId>,
    /// They have given up a copy for want of CPU time, since they last had their share.
    pub relieved: BTreeSet<NodeId>,
}

impl Filling {
    pub fn update(&mut self, fleet: &Fleet) {
        self.short.extend(fleet.open_nodes().filter(|&node| fleet.is_short(node)));
        for stores in [&mut self.short, &mut self.relieved] {
            stores.retain(|&node| !fleet.is_draining(node) && !fleet.has_its_share(node));
        }
    }

    /// Whether a move to these stores need not wait for their machines to be less busy.
    pub fn calls_for(&self, fleet: &Fleet, takers: &[NodeId]) -> bool {
        takers.iter().any(|node| self.short.contains(node))
            && !takers.iter().any(|&node| self.relieved.contains(&node) || fleet.cpus.stands_out(node))
    }
}
