//! Noting which stores a restart can do without.
//!
//! A roll call hears every store, since any might have a later snapshot than the others. But a large cluster always has
//! a dead one. So the map says which are down and have no vote. If such a store returned before its own snapshot was
//! taken, and the others have gone on without hearing of that, it finds out from the map and stops.

use tidewell_model::cluster::CONTROL_GROUP;
use tidewell_model::storage::Txn;
use tidewell_model::{HashSet, NodeId, mark};

use super::Controller;
use crate::atlas::{Absence, Entry};

impl Controller {
    pub(super) fn note_absences(&mut self, txn: &mut dyn Txn) {
        let is_unnoted =
            |&store: &NodeId| self.roll.is_down(store) && self.atlas.open_absence(store).is_none();
        let mut down = Vec::from_iter(self.atlas.stores().filter(is_unnoted));
        if down.is_empty() || self.atlas.seams() > 0 {
            return;
        }
        let groups = self.atlas.routes().map(|route| route.shard).chain([CONTROL_GROUP]);
        let voters = HashSet::from_iter(groups.flat_map(|group| {
            let learners = self.planner.learners(group);
            self.atlas.members(group).iter().copied().filter(|member| !learners.contains(member))
        }));
        down.retain(|store| !voters.contains(store));
        for store in down {
            mark!("a store that is down has lost its last vote");
            self.store(txn, Entry::Absence(store, Absence { since: self.next_version, is_over: false }));
        }
    }

    pub(super) fn end_absence(&mut self, txn: &mut dyn Txn, store: NodeId) {
        if let Some(absence) = self.atlas.open_absence(store) {
            self.store(txn, Entry::Absence(store, Absence { is_over: true, ..absence }));
        }
    }
}
